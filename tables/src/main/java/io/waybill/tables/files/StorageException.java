package io.waybill.tables.files;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.nio.file.AccessDeniedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The blob store failed. That says nothing about the request, so it is never recorded as an outcome. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StorageException(String location, Throwable cause) {
        super("Storage failed on " + location + ": " + cause, cause);
    }

    /** Makes a request that fails only with one of these. */
    static <T extends @Nullable Object> CompletableFuture<T> from(
            String location, Function<String, CompletableFuture<T>> request) {
        try {
            return request.apply(location).exceptionally(failure -> {
                throw new StorageException(
                        location,
                        failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure);
            });
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(new StorageException(location, e));
        }
    }

    /** Whether storage said that it will not carry the request out. After any other failure it still may. */
    public boolean wasDenied() {
        return getCause() instanceof RuntimeException failure && failure.getCause() instanceof AccessDeniedException;
    }

    /**
     * Whether storage has turned this file away, by a policy or from an archive. That can last for good, so it must stop only
     * the work that needs the file. The outcome of any other failure is unknown, and a retry may get past it.
     */
    public boolean wasRefused() {
        return wasDenied() || isArchived();
    }

    /** Whether the file is in an archive, where no retry will reach it. The S3 clients share only the error's name. */
    public boolean isArchived() {
        return names("InvalidObjectState");
    }

    /** Whether storage can hold no file of that name. */
    boolean isInvalidName() {
        return names("InvalidObjectName");
    }

    private boolean names(String error) {
        return Throwables.getCausalChain(this).stream()
                .anyMatch(it -> it.toString().contains(error));
    }
}
