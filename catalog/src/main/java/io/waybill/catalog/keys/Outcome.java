package io.waybill.catalog.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.events.Event.Name;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** What a key's record says happened. There are 350 million of these, so a commit's is a few numbers. */
public sealed interface Outcome {
    /**
     * A table changed.
     *
     * @param intent that of the request which changed it, or of a repeat whose steps were found in its run
     */
    record Committed(Receipt receipt, @Nullable String intent) implements Outcome {
        public Committed(Receipt receipt) {
            this(receipt, null);
        }
    }

    /** Something else succeeded, with this JSON reply, or with none if it is empty. */
    record Done(byte[] reply) implements Outcome {}

    /**
     * @param original the commit that the request collided with, if there is one
     * @param table the first that the request named, if its record has that
     */
    record Refused(
            Problem problem,
            String message,
            @Nullable Receipt original,
            @Nullable Name table) implements Outcome {
        /** Release 0.5.0 and earlier ones stored "cannot tell" as an expired key whose message begins like this. */
        private static final String CANNOT_TELL = "Cannot tell: ";

        public Refused(Problem problem, String message, @Nullable Receipt original) {
            this(problem, message, original, null);
        }

        Refused about(@Nullable Name named) {
            return new Refused(problem, message, original, named);
        }

        private static Refused read(Unpacker in) {
            Problem problem = Problem.values()[in.tag()];
            String message = in.text();
            return problem == Problem.KEY_EXPIRED && message.startsWith(CANNOT_TELL)
                    ? new Refused(Problem.CANNOT_TELL, message.substring(CANNOT_TELL.length()), null)
                    : new Refused(problem, message, in.hasMore() ? Receipt.read(in) : null);
        }

        private void write(Packer out) {
            out.tag(table == null ? 'R' : 'N');
            if (table != null) {
                table.write(out);
            }
            out.tag(problem.ordinal()).text(message);
            if (original != null) {
                original.write(out);
            }
        }
    }

    static Outcome done() {
        return new Done(new byte[0]);
    }

    static Outcome done(JsonNode reply) {
        return new Done(reply.toString().getBytes(UTF_8));
    }

    static Outcome refused(Refusal refusal) {
        return new Refused(refusal.problem(), refusal.reason(), refusal.original());
    }

    static Outcome read(byte[] bytes) {
        Unpacker in = new Unpacker(bytes);
        return switch (in.tag()) {
            case 'C' -> new Committed(Receipt.read(in), in.hasMore() ? in.text() : null);
            case 'D' -> new Done(in.rest());
            case 'R' -> Refused.read(in);
            case 'N' -> {
                Name table = Name.read(in);
                yield Refused.read(in).about(table);
            }
            default -> throw new IllegalStateException("A key record has a format that this release does not know");
        };
    }

    static boolean isRefusal(byte[] packed) {
        return packed[0] == 'R' || packed[0] == 'N';
    }

    default byte[] pack() {
        Packer out = new Packer();
        switch (this) {
            case Committed committed -> {
                committed.receipt.write(out.tag('C'));
                if (committed.intent != null) {
                    out.text(committed.intent);
                }
            }
            case Done done -> out.tag('D').raw(done.reply);
            case Refused refused -> refused.write(out);
        }
        return out.pack();
    }

    /** As key lookups and 422s show it. */
    default ObjectNode describe() {
        ObjectNode json = JsonUtil.mapper().createObjectNode();
        if (this instanceof Refused refused) {
            if (refused.problem == Problem.CANNOT_TELL) {
                // It has no status, so that no client takes its 422 for a duplicate's.
                return json.put("outcome", "cannot-tell").put("message", refused.message);
            }
            return json.put("outcome", "refused")
                    .put("status", refused.problem.status())
                    .put("type", refused.problem.type())
                    .put("message", refused.message);
        }
        json.put("outcome", "committed");
        if (this instanceof Committed(Receipt receipt, String _) && receipt.hasSnapshot()) {
            json.put("snapshot-id", receipt.snapshotId()).put("sequence-number", receipt.sequenceNumber());
        }
        return json;
    }
}
