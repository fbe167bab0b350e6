package io.waybill.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.waybill.catalog.tables.TableWrites;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Keys;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Says which replies wait until their change is in the archive, because no restore could take their effects back. */
final class Irrevocable {

    /** A key that leads by less is in the past by the time that a restored cluster starts, so that cluster refuses it. */
    private static final Duration HARMLESS_LEAD = Duration.ofSeconds(2);

    /** A borrower sends this header to the table's owner, which removes it. */
    private static final String FLAG = "Waybill-Irrevocable";

    private Irrevocable() {}

    static Reply flag(Reply reply) {
        return reply.with(FLAG, true);
    }

    /** Holds a flagged reply back. It runs last, since a loan of the table waits for the requests that are being served. */
    static Reply onceArchived(Reply reply, Ledger ledger) {
        if (!reply.headers().containsKey(FLAG)) {
            return reply;
        }
        if (ledger.restorableMillis() > 0) {
            Parallel.await(ledger.sync()); // A borrower may have made the change.
            Parallel.await(ledger.archived());
        }
        return new Reply(
                reply.status(),
                Maps.filterKeys(reply.headers(), name -> !name.equals(FLAG)),
                reply.content(),
                reply.gzipped());
    }

    /** Engines delete files once a drop or an expiry is confirmed, and another catalog takes an unregistered table. */
    static boolean releasesFiles(Request request, @Nullable JsonNode body) {
        for (JsonNode update : TableWrites.updatesOf(body)) {
            if (update.path("action").asText().equalsIgnoreCase("remove-snapshots")) {
                return true;
            }
        }
        return request.operation() == Operation.DROP_TABLE
                || request.operation() == Operation.UNREGISTER_TABLE
                || request.operation() == Operation.CUT_OVER;
    }

    /**
     * A lost key that is dated ahead would look new to a restored cluster, and land again.
     *
     * @param snapshotMillis dates the key of a request that names none
     */
    static boolean isDatedAhead(Caller caller, @Nullable Long snapshotMillis, long nowMillis) {
        String text = caller.key();
        UUID key = text == null ? null : Keys.parse(text);
        long datedAt = key == null ? Objects.requireNonNullElse(snapshotMillis, 0L) : Keys.mintedAtMillis(key);
        return datedAt > nowMillis + HARMLESS_LEAD.toMillis();
    }
}
