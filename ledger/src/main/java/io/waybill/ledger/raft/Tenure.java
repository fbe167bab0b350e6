package io.waybill.ledger.raft;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;

/**
 * The row that says what a cluster last learnt of its {@link LocationClaim}. A restore carries it along, and it then tells the new
 * cluster from which claim on its rows may lack commits.
 *
 * @param epoch the cluster's {@link Epoch} at the time
 * @param number that of the last claim under which these rows held the location, or 0
 * @param move the last move of its cluster's home that this claim tells of
 * @param home where that led
 */
public record Tenure(long cluster, long epoch, boolean isHeld, long number, long move, long home) {
    static final Tenure NONE = new Tenure(-1, -1, false, 0, 0, 0);

    public static Tenure in(Rows rows, byte[] key) {
        byte[] row = rows.get(key);
        if (row == null) {
            return NONE;
        }
        Unpacker in = new Unpacker(row);
        return new Tenure(in.fixed(), in.fixed(), in.flag(), in.fixed(), in.fixed(), in.fixed());
    }

    boolean isHeldBy(long other) {
        return isHeld && cluster == other;
    }

    Condition isUnchanged(byte[] key) {
        return equals(NONE) ? new Condition.Absent(key) : new Condition.StartsWith(key, put(key).value());
    }

    Edit.Put put(byte[] key) {
        return new Edit.Put(
                key,
                new Packer()
                        .fixed(cluster)
                        .fixed(epoch)
                        .flag(isHeld)
                        .fixed(number)
                        .fixed(move)
                        .fixed(home)
                        .pack());
    }
}
