package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.client.transport.Answer;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import java.io.Serializable;
import java.util.List;
import java.util.Locale;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.RESTException;
import org.jspecify.annotations.Nullable;

/**
 * What became of a commit.
 *
 * @param snapshotId the snapshot that it added, if any
 * @param sequenceNumber that snapshot's, where the catalog gave it
 * @param message why it was refused
 */
public record Outcome(
        Kind kind,
        @Nullable Long snapshotId,
        @Nullable Long sequenceNumber,
        @Nullable String message) implements Serializable {

    public enum Kind {
        COMMITTED,
        /** Every attempt so far was refused, and none is on its way. It may be built again, by resuming its key. */
        REFUSED,
        /** Nothing has been decided, though a request may be on its way. */
        UNSEEN,
        /** The key is too old for the catalog to tell whether it landed, and can no longer be used. */
        EXPIRED,
        /** It was refused because an earlier run, or all of its files, had landed. Its files must not be deleted. */
        DUPLICATE,
        /** It was refused because the catalog cannot tell whether its work has landed. Its files must not be deleted. */
        CANNOT_TELL
    }

    public boolean isCommitted() {
        return kind == Kind.COMMITTED;
    }

    boolean isRefusal() {
        return kind == Kind.REFUSED || keepsFiles();
    }

    /** Whether it is a refusal after which the commit's files must stay. */
    boolean keepsFiles() {
        return kind == Kind.DUPLICATE || kind == Kind.CANNOT_TELL;
    }

    /**
     * From a standard commit's headers. Its body, if any, is the whole table.
     *
     * @param added the request's snapshots, one of which the answer names unless it is about an earlier commit
     */
    static Outcome ofHeaders(Answer answer, List<Long> added) {
        String text = answer.header(Headers.SNAPSHOT_ID);
        Long snapshotId = text == null ? null : Long.valueOf(text);
        if (snapshotId != null && !added.contains(snapshotId) && !"true".equals(answer.header(Headers.REPLAYED))) {
            throw new CommitStateUnknownException(
                    new RESTException("The answer is about snapshot %s, which this commit does not add", snapshotId));
        }
        return new Outcome(Kind.COMMITTED, snapshotId, null, null);
    }

    static Outcome of(JsonNode json) {
        return new Outcome(
                kindOf(json),
                json.hasNonNull("snapshot-id") ? json.get("snapshot-id").asLong() : null,
                json.hasNonNull("sequence-number") ? json.get("sequence-number").asLong() : null,
                json.path("message").textValue());
    }

    private static Kind kindOf(JsonNode json) {
        if (json.path("status").asInt() == Problem.UNPROCESSABLE.status()) {
            String type = json.path("type").asText();
            if (type.equals(Problem.ALREADY_COMMITTED.type())) {
                return Kind.DUPLICATE;
            }
            return type.equals(Problem.KEY_EXPIRED.type()) ? Kind.EXPIRED : Kind.CANNOT_TELL;
        }
        return Kind.valueOf(json.required("outcome").asText().replace('-', '_').toUpperCase(Locale.ROOT));
    }
}
