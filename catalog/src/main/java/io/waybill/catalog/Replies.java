package io.waybill.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.waybill.catalog.keys.Decision;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.tables.TableReads;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.NoRoom;
import io.waybill.tables.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns decisions into replies. A replay takes the same way as the first answer, which is why they agree. */
final class Replies {
    private Replies() {}

    /** @param mayRead whether the caller may see the table with this id as it is now */
    static Reply of(
            Request request, @Nullable JsonNode sent, Decision decision, TableReads reads, LongPredicate mayRead) {
        Reply reply = switch (decision.outcome()) {
            case Outcome.Refused refused -> refusal(refused, decision.original());
            case Outcome.Done(byte[] json) ->
                json.length == 0 ? Reply.noContent() : new Reply(200, Map.of(), json, false);
            case Outcome.Committed committed -> {
                Receipt receipt = committed.receipt();
                Supplier<Reply> table = () -> afterCommit(
                        reads,
                        request,
                        receipt,
                        registeredFile(request, sent),
                        Iterables.getFirst(decision.tables(), null),
                        mayRead);
                Reply body = switch (request.operation()) {
                    case APPEND, APPEND_TRANSACTION ->
                        reads.afterAppend(request, sent, committed.describe(), decision.tables());
                    case COMMIT_TRANSACTION, PUBLISH, CUT_OVER -> Reply.noContent();
                    case CREATE_TABLE, REGISTER_TABLE -> reads.configure(table.get(), request, receipt);
                    default -> table.get();
                };
                yield receipt.hasSnapshot() ? body.with(Headers.SNAPSHOT_ID, receipt.snapshotId()) : body;
            }
        };
        return reply.with(Headers.REPLAYED, decision.replayed());
    }

    static Reply refusal(Refusal refusal) {
        return refusal(new Outcome.Refused(refusal.problem(), refusal.reason(), refusal.original()), null);
    }

    /**
     * The metadata file that a register names. Releases up to 0.2.0 kept no record of it, but a retry names it
     * again.
     */
    private static List<String> registeredFile(Request request, @Nullable JsonNode sent) {
        return request.operation() == Operation.REGISTER_TABLE && sent != null
                ? List.of(sent.path("metadata-location").asText())
                : List.of();
    }

    /** The commit has landed, so trouble in showing it must not look like a refusal. */
    private static Reply afterCommit(
            TableReads reads,
            Request request,
            Receipt receipt,
            List<String> named,
            @Nullable TableState made,
            LongPredicate mayRead) {
        try {
            return reads.afterCommit(request, receipt, named, made, mayRead);
        } catch (Refusal refusal) {
            return refusal(Refusal.alreadyCommitted(
                    "The commit landed, but its table cannot be shown: " + refusal.reason(), receipt));
        } catch (NoRoom noRoom) {
            String message = "The commit landed, but the node has no memory to show its table (limits.working)";
            return noRoom.isForGood()
                    ? refusal(Refusal.alreadyCommitted(message, receipt))
                    : Reply.error(Problem.UNAVAILABLE, message).with("Retry-After", 1);
        }
    }

    private static Reply refusal(Outcome.Refused refused, @Nullable Outcome firstUseOfKey) {
        Outcome original = refused.original() != null ? new Outcome.Committed(refused.original()) : firstUseOfKey;
        ObjectNode body = Reply.errorBody(refused.problem(), refused.message());
        if (original != null) {
            body.set("original", original.describe());
        }
        Reply reply = Reply.json(refused.problem().status(), body);
        return original instanceof Outcome.Committed(Receipt receipt, String _) && receipt.hasSnapshot()
                ? reply.with(Headers.SNAPSHOT_ID, receipt.snapshotId())
                : reply;
    }
}
