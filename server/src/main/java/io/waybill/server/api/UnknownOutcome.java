package io.waybill.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import io.waybill.catalog.Reply;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Call;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.rest.responses.ErrorResponseParser;

/** Tells a commit's sender that it may have landed, by a status at which its library neither cleans up nor calls it failed. */
final class UnknownOutcome {
    private static final byte[] ASSERT_CREATE = "assert-create".getBytes(UTF_8);

    private UnknownOutcome() {}

    static CompletableFuture<Reply> inSendersTerms(CompletableFuture<Reply> pending, Call call) {
        String library = call.header("X-Client-Version");
        // Iceberg's Java library resends at a 503. Others know only the statuses that the protocol calls unknown.
        boolean needs504 = library != null && !library.startsWith("Apache Iceberg");
        byte[] commit = call.body();
        return pending.exceptionallyCompose(UnknownOutcome::unavailable)
                .thenApply(reply -> reply.status() == Problem.UNAVAILABLE.status() && (needs504 || creates(commit))
                        ? as504(reply)
                        : reply);
    }

    private static CompletableFuture<Reply> unavailable(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(UnavailableException.class::isInstance)
                .findFirst()
                .map(cause -> Reply.error(Problem.UNAVAILABLE, String.valueOf(cause.getMessage())))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.failedFuture(failure));
    }

    /**
     * Iceberg 1.10 deletes the manifests of a create that gets a 503. The body is not parsed for this, since any other commit may
     * get a 504 as well.
     */
    private static boolean creates(byte[] commit) {
        return Bytes.indexOf(commit, ASSERT_CREATE) >= 0;
    }

    private static Reply as504(Reply unavailable) {
        String cause = ErrorResponseParser.fromJson(new String(unavailable.body(), UTF_8))
                .message();
        return Reply.error(
                Problem.OUTCOME_UNKNOWN, "The commit may have landed, or may yet, so keep its files: " + cause);
    }
}
