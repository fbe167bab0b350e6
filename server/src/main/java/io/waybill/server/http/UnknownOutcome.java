package io.waybill.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.waybill.catalog.Reply;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import org.apache.iceberg.rest.responses.ErrorResponseParser;

/** Tells a commit's sender that it may have landed, by a status at which its library neither cleans up nor calls it failed. */
final class UnknownOutcome {
    private static final byte[] ASSERT_CREATE = "assert-create".getBytes(UTF_8);

    private UnknownOutcome() {}

    /** @param call has no body if the gate turned it away */
    static Reply inSendersTerms(Route route, Call call, Reply reply) {
        boolean isUnknownCommit = reply.status() == Problem.UNAVAILABLE.status()
                && route.method().equals("POST")
                && route.path().endsWith("/tables/{table}");
        return isUnknownCommit && needs504(call) ? as504(reply) : reply;
    }

    /** Iceberg's Java library resends at a 503. Others know only the statuses that the protocol calls unknown. */
    private static boolean needs504(Call call) {
        String library = ClientLibrary.of(call.headers());
        if (library != null && !library.startsWith(ClientLibrary.JAVA)) {
            return true;
        }
        // Iceberg 1.10, which sends no key, deletes the manifests of a create that gets a 503. The body is not parsed
        // for this, since any other commit may get a 504 as well.
        return call.body().length == 0
                ? library != null && call.header(Headers.KEY) == null
                : Bytes.indexOf(call.body(), ASSERT_CREATE) >= 0;
    }

    private static Reply as504(Reply unavailable) {
        String cause = ErrorResponseParser.fromJson(new String(unavailable.body(), UTF_8))
                .message();
        return Reply.error(
                Problem.OUTCOME_UNKNOWN, "The commit may have landed, or may yet, so keep its files: " + cause);
    }
}
