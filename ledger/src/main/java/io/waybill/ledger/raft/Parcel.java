package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Commands that one node proposes together, and that become one log entry.
 *
 * @param session names one run of the proposing node
 * @param number rises within a session
 */
record Parcel(long session, long number, List<ByteBuffer> commands) {
    /** Carries only the time. */
    static final Parcel TICK = new Parcel(0, 0, List.of());

    private static final int FORMAT = 1;

    /** A parcel as the log holds it. */
    record Stamped(long timeMillis, Parcel parcel) {
        ByteBuffer pack() {
            byte[] head = new Packer().tag(FORMAT).fixed(timeMillis).pack();
            return ByteBuffer.wrap(parcel.packAfter(head));
        }

        static Stamped unpack(ByteBuffer entry) {
            ByteBuffer bytes = entry.duplicate();
            int format = bytes.get();
            checkState(format == FORMAT, "The log has format %s, but this version reads only %s", format, FORMAT);
            return new Stamped(bytes.getLong(), Parcel.unpack(bytes));
        }
    }

    byte[] packAfter(byte[] head) {
        Packer sizes = new Packer().raw(head).fixed(session).number(number).number(commands.size());
        commands.forEach(command -> sizes.number(command.remaining()));
        byte[] start = sizes.pack();
        ByteBuffer out = ByteBuffer.allocate(start.length + bytes()).put(start);
        commands.forEach(command -> out.put(command.duplicate()));
        return out.array();
    }

    /** The commands share the buffer's memory. */
    static Parcel unpack(ByteBuffer bytes) {
        Unpacker in = new Unpacker(bytes);
        long session = in.fixed();
        long number = in.number();
        List<Integer> sizes = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            sizes.add(in.count());
        }
        List<ByteBuffer> commands = new ArrayList<>(sizes.size());
        int offset = bytes.position();
        for (int size : sizes) {
            commands.add(bytes.slice(offset, size));
            offset += size;
        }
        return new Parcel(session, number, commands);
    }

    int bytes() {
        return commands.stream().mapToInt(ByteBuffer::remaining).sum();
    }
}
