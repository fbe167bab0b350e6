package io.waybill.catalog.quotas;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.WarehouseId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cap on what is done in one warehouse. A limit that is null caps nothing.
 *
 * @param holder a principal, a group as grants spell it, or {@link #EVERYONE}
 */
public record Quota(
        WarehouseId warehouse,
        String holder,
        @Nullable Long requestsPerSecond,
        @Nullable Long tables) {
    /** The holder of the quota on a warehouse as a whole. */
    public static final String EVERYONE = "";

    public static Quota none(WarehouseId warehouse, String holder) {
        return new Quota(warehouse, holder, null, null);
    }

    /** As a refusal names it. */
    public static String describe(String holder) {
        return holder.equals(EVERYONE) ? "The warehouse" : "'" + holder + "'";
    }

    public boolean isNone() {
        return requestsPerSecond == null && tables == null;
    }

    byte[] pack() {
        Packer out = new Packer().fixed(warehouse.value()).text(holder);
        for (Long limit : Arrays.asList(requestsPerSecond, tables)) {
            out.number(limit == null ? 0 : limit + 1);
        }
        return out.pack();
    }

    static Quota read(byte[] row) {
        Unpacker in = new Unpacker(row);
        return new Quota(new WarehouseId(in.fixed()), in.text(), limitOf(in.number()), limitOf(in.number()));
    }

    private static @Nullable Long limitOf(long stored) {
        return stored == 0 ? null : stored - 1;
    }
}
