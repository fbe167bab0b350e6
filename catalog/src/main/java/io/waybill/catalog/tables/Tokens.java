package io.waybill.catalog.tables;

import com.google.common.primitives.Longs;
import io.waybill.catalog.Request;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Head;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The names by which Waybill's clients say which version of a table they hold. */
record Tokens(Ledger ledger) {
    String of(long tableId, Head head) {
        return lineageOf(tableId) + head.version();
    }

    /** The version in a token, or 0 if the token is not from this table's history. */
    long versionIn(@Nullable String token, long tableId) {
        String lineage = lineageOf(tableId);
        return token == null || !token.startsWith(lineage)
                ? 0
                : Objects.requireNonNullElse(Longs.tryParse(token.substring(lineage.length())), 0L);
    }

    /** The version that a request's {@code until} names, or else the head's. */
    long until(Request request, long tableId, Head head) {
        String token = request.parameters().get("until");
        long version = token == null ? head.version() : versionIn(token, tableId);
        if (version < 1 || version > head.version()) {
            throw new Refusal(
                    Problem.NO_SUCH_TABLE, "The table that was loaded as " + request.table() + " is no longer there");
        }
        return version;
    }

    /** A restore from a backup uses version numbers again, so it starts a new history. */
    private String lineageOf(long tableId) {
        return tableId + "-" + ledger.restoredAtMillis() + "-";
    }
}
