package io.waybill.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/**
 * Carries a rewrite of named manifests over the catalog's merges, which take some of them away while a job such as
 * Spark's runs. Each try is a commit of its own, and follows one that is known not to have landed.
 */
final class ManifestRewrite implements Intercepted.Interceptor {
    private static final int MOST_TRIES = 5;

    private final RemoteTable table;
    private final Supplier<RewriteManifests> updates;
    private final List<ManifestFile> deleted = new ArrayList<>();
    private final List<ManifestFile> added = new ArrayList<>();
    private final Map<String, String> summary = new HashMap<>();
    private boolean plain = true;

    /** The try whose outcome counts, if it is not the first. */
    private @Nullable RewriteManifests carried;

    private ManifestRewrite(RemoteTable table, Supplier<RewriteManifests> updates) {
        this.table = table;
        this.updates = updates;
    }

    static RewriteManifests of(RemoteTable table, Supplier<RewriteManifests> updates) {
        return Intercepted.of(RewriteManifests.class, updates.get(), new ManifestRewrite(table, updates));
    }

    @Override
    public @Nullable Object around(String method, Object[] arguments, Supplier<@Nullable Object> proceed) {
        if (carried != null && !Commit.HARMLESS.contains(method)) {
            throw new IllegalStateException("The rewrite has landed or may have, and takes no more");
        }
        switch (method) {
            case "deleteManifest" -> deleted.add((ManifestFile) arguments[0]);
            case "addManifest" -> added.add((ManifestFile) arguments[0]);
            case "set" -> summary.put((String) arguments[0], (String) arguments[1]);
            case "toString", "hashCode" -> {}
            case "updateEvent" -> {
                return carried == null ? proceed.get() : carried.updateEvent();
            }
            case "commit" -> {
                commit(carried == null ? Intercepted.forEffect(proceed) : carried::commit);
                return null;
            }
            default -> plain = false;
        }
        return proceed.get();
    }

    private void commit(Runnable first) {
        try {
            first.run();
        } catch (ValidationException failure) {
            for (int tries = 0; plain && tries < MOST_TRIES; tries++) {
                MergedManifests merged = MergedManifests.find(table, deleted, failure);
                if (merged == null) {
                    break;
                }
                if (lands(merged)) {
                    return;
                }
            }
            throw failure;
        }
    }

    private boolean lands(MergedManifests merged) {
        RewriteManifests update = updates.get();
        carried = update;
        try {
            summary.forEach(update::set);
            merged.replaceIn(update);
            added.forEach(update::addManifest);
            update.commit();
            return true;
        } catch (RuntimeException e) {
            if (e instanceof CleanableFailure) {
                carried = null;
                merged.discard();
            }
            if (e instanceof ValidationException) {
                return false;
            }
            throw e;
        }
    }
}
