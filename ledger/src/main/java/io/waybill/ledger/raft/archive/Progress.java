package io.waybill.ledger.raft.archive;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/**
 * How far the archive has got, as a shipper tells the other nodes.
 *
 * @param stored the index of the archive's last entry
 * @param covered the index up to which it holds every command. Ticks are stored only now and then, so this may be further.
 * @param coveredMillis the ledger's time at that index
 */
record Progress(long stored, long covered, long coveredMillis) {

    /** This comes from a node that reaches the archive, but whose log does not go back to the archive's end. */
    static final Progress NONE = new Progress(0, 0, 0);

    static Progress unpack(byte[] bytes) {
        Unpacker in = new Unpacker(bytes);
        return new Progress(in.number(), in.number(), in.number());
    }

    byte[] pack() {
        return new Packer().number(stored).number(covered).number(coveredMillis).pack();
    }

    Progress max(Progress other) {
        return new Progress(
                Math.max(stored, other.stored),
                Math.max(covered, other.covered),
                Math.max(coveredMillis, other.coveredMillis));
    }
}
