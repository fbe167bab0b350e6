package io.waybill.ledger.raft.flow;

import io.waybill.ledger.store.Entry;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads a log entry's data for those who keep a copy of the log. Only {@link #commands} has to decompress it. */
public final class PackedRounds {

    private PackedRounds() {}

    public static long timeMillis(byte[] round) {
        return ByteBuffer.wrap(round).getLong(Round.TIME_OFFSET);
    }

    public static boolean hasCommands(byte[] round) {
        return ByteBuffer.wrap(round).getInt(Round.LENGTH_OFFSET) > 0;
    }

    /** What a store must apply, in one call, to pass the entry. */
    public static List<Entry> commands(long index, byte[] round) {
        return LogTail.commandsOf(index, Round.unpack(ByteBuffer.wrap(round)));
    }
}
