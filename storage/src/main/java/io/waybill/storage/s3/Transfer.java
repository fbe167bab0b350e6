package io.waybill.storage.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request from its place in the {@link CongestionWindow} through its tries to its end. All of that happens on one event
 * loop, so no thread waits for it. Once its result is cancelled, it makes no further try.
 *
 * <p>A deletion that may yet reach storage is not sent again: its caller must know, or it could take a later file. One
 * of which every try was refused fails with an {@link AccessDeniedException}, as does a read that is forbidden.
 */
final class Transfer implements CongestionWindow.Entrant {
    private final S3Client client;
    private final EventLoop loop;
    private final CongestionWindow window;
    private final boolean mayHedge;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private S3Request request;
    private @Nullable Future<?> patience;
    private boolean hasPlace;
    private int attempt;
    private boolean isDeniedDeletion;

    private Transfer(S3Client client, S3Request request, boolean mayHedge) {
        this.client = client;
        this.request = request;
        this.mayHedge = mayHedge;
        loop = client.connections.chooseLoop();
        window = client.windowOf(request);
        isDeniedDeletion = request.isDeletion();
    }

    /** @param mayHedge whether the first try may be sent twice */
    static CompletableFuture<Response> start(S3Client client, S3Request request, boolean mayHedge) {
        Transfer transfer = new Transfer(client, request, mayHedge);
        transfer.onLoop(transfer::enter);
        return transfer.result;
    }

    @Override
    public void admit() {
        onLoop(this::takePlace);
    }

    private void enter() {
        if (request.isUrgent()) {
            sign();
        } else if (window.enter(this)) {
            takePlace();
        } else {
            patience = after(client.settings.timeoutMs(), () -> {
                if (window.withdraw(this)) {
                    fail(new IOException(request.endpoint() + " says SlowDown, and too many requests wait for it"));
                }
            });
        }
    }

    private void takePlace() {
        hasPlace = true;
        if (patience != null) {
            patience.cancel(false);
        }
        sign();
    }

    private void sign() {
        resume(client.signer.stampAt(client.now()), this::send);
    }

    private void send(Signer.Stamp stamp) {
        if (result.isCancelled()) {
            leave();
            return;
        }
        S3Request sent = request;
        Map<String, String> headers = Signer.sign(sent, stamp);
        Supplier<CompletableFuture<Response>> once = () -> exchange(sent, headers);
        var _ = (mayHedge && attempt == 0 ? client.hedger.race(sent, loop, once) : once.get())
                .whenComplete((response, silence) -> run(() -> {
                    if (response == null) {
                        retrySilence(silence);
                    } else {
                        judge(response, stamp.at());
                    }
                }));
    }

    private CompletableFuture<Response> exchange(S3Request sent, Map<String, String> headers) {
        CompletableFuture<Response> reply = client.connections.send(sent, headers, loop);
        var _ = reply.thenAccept(response -> {
            if (response.saysSlowDown()) {
                client.hedger.noteSlowDown();
            }
        });
        return reply;
    }

    private void retrySilence(Throwable cause) {
        IOException failure = new IOException("%s did not answer: %s".formatted(request.endpoint(), cause), cause);
        if (request.isDeletion()) {
            fail(failure);
        } else {
            backOff(failure);
        }
    }

    private void judge(Response response, Instant signedAt) {
        if (attempt == 0) {
            window.noteFirstReply(response.saysSlowDown());
        }
        if (response.isAnswer()) {
            client.budget.noteAnswer();
            leave();
            result.complete(response);
            return;
        }
        IOException failure = failureOf(response);
        if (request.isDeletion() && !StorageReplies.isTurnedAway(response.status())) {
            fail(failure);
        } else if (response.mayPass() || client.correctClock(response, signedAt)) {
            backOff(failure);
        } else if (lacksDigest(response)) {
            client.noteDigestsWanted();
            resume(CompletableFuture.supplyAsync(request::withDigest, Connections.OFF_LOOP), digested -> {
                request = digested;
                sign();
            });
        } else {
            fail(failure);
        }
    }

    private IOException failureOf(Response error) {
        String message = "%s answered %d %s".formatted(request.endpoint(), error.status(), error.detail());
        isDeniedDeletion &= StorageReplies.isDenial(error.status());
        // The reply to a HEAD has no code, so whoever sent it asks again with a GET.
        boolean isDeniedRead = request.method().equals(HttpMethod.HEAD)
                ? error.status() == 403
                : request.isRead() && StorageReplies.forbidsReading(error.status(), error.code());
        return isDeniedDeletion || isDeniedRead ? new AccessDeniedException(message) : new IOException(message);
    }

    private boolean lacksDigest(Response error) {
        return request.method().equals(HttpMethod.PUT)
                && !request.headers().containsKey(S3Request.DIGEST)
                && Ascii.toLowerCase(error.detail()).contains(S3Request.DIGEST);
    }

    /**
     * A try that the budget does not allow is left out, but never the last, so a request outlasts as long an outage with the
     * budget as without.
     */
    private void backOff(IOException failure) {
        S3Settings settings = client.settings;
        if (++attempt > settings.retries()) {
            fail(failure);
            return;
        }
        long ceilingMs = Math.min(settings.maxWaitMs(), (long) settings.minWaitMs() << Math.min(attempt, 30));
        var _ = after(ThreadLocalRandom.current().nextLong(ceilingMs / 2, ceilingMs + 1), () -> {
            if (attempt == settings.retries() || request.isUrgent() || client.budget.tryRetry()) {
                sign();
            } else {
                backOff(failure);
            }
        });
    }

    private void fail(Throwable failure) {
        leave();
        result.completeExceptionally(failure);
    }

    private void leave() {
        if (hasPlace) {
            hasPlace = false;
            window.leave();
        }
    }

    /** Takes a step on the loop, once another thread has done its work. */
    private <T> void resume(CompletableFuture<T> work, Consumer<T> step) {
        if (work.state() == Future.State.SUCCESS) {
            step.accept(work.resultNow());
        } else {
            var _ = work.whenComplete((_, _) -> onLoop(() -> step.accept(work.join())));
        }
    }

    private Future<?> after(long millis, Runnable step) {
        return loop.schedule(() -> run(step), millis, MILLISECONDS);
    }

    private void onLoop(Runnable step) {
        loop.execute(() -> run(step));
    }

    /** Whatever goes wrong, the caller must hear of it. */
    private void run(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }
}
