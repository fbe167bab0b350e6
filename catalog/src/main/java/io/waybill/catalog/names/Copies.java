package io.waybill.catalog.names;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.TableState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a table that was registered beside a live one with its UUID, and so names that one's files. */
public final class Copies {
    private final Ledger ledger;

    /** A table that came without a twin never becomes a copy, so its loads read no row for this. */
    private final Cache<Definition, Boolean> mayBeCopy =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    public Copies(Ledger ledger) {
        this.ledger = ledger;
    }

    /**
     * For a table that is being registered.
     *
     * @param replaced the table that it takes the name from
     */
    public static void record(Transaction transaction, String uuid, long tableId, @Nullable Long replaced) {
        Rows rows = transaction.uncheckedRows();
        if (liveTwins(rows, uuid, tableId).anyMatch(id -> !id.equals(replaced))) {
            transaction.put(key(tableId), new byte[0]);
        }
    }

    public boolean sharesFilesWithOriginal(TableState table) {
        Boolean may = mayBeCopy.getIfPresent(table.definition());
        if (may == null) {
            may = Uuids.tables(ledger.rows(), uuidOf(table)).size() > 1 && wasRegistered(table.id());
            mayBeCopy.put(table.definition(), may);
        }
        // Releases before 0.6.0 wrote no row. A twin that was created here is the original all the same.
        return may
                && liveTwins(ledger.rows(), uuidOf(table), table.id())
                        .anyMatch(twin -> ledger.rows().get(key(table.id())) != null || !wasRegistered(twin));
    }

    private boolean wasRegistered(long tableId) {
        return !Footprint.adopted(new Overlay(ledger.rows(), List.of()), tableId)
                .isEmpty();
    }

    private static Stream<Long> liveTwins(Rows rows, String uuid, long tableId) {
        return Uuids.tables(rows, uuid).stream().filter(id -> id != tableId && !Dropped.isDropped(rows, id));
    }

    private static String uuidOf(TableState table) {
        return table.definition().metadata().uuid();
    }

    private static byte[] key(long tableId) {
        return RowKind.COPY.of(tableId).pack();
    }
}
