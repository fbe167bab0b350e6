package io.waybill.ledger.raft.flow;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.store.Commands;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Commands that one node proposes together.
 *
 * @param session names one run of the proposing node
 * @param number rises within a session
 */
public record Parcel(long session, long number, List<ByteBuffer> commands) {
    byte[] packAfter(byte[] head) {
        Packer sizes = new Packer().raw(head).fixed(session).number(number).number(commands.size());
        commands.forEach(command -> sizes.number(command.remaining()));
        byte[] start = sizes.pack();
        ByteBuffer out = ByteBuffer.allocate(start.length + bytes()).put(start);
        commands.forEach(command -> out.put(command.duplicate()));
        return out.array();
    }

    /** Reads the next parcel, whose commands share the buffer's memory. */
    static Parcel unpack(ByteBuffer bytes) {
        Unpacker in = new Unpacker(bytes);
        long session = in.fixed();
        long number = in.number();
        List<Integer> sizes = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            sizes.add(in.count());
        }
        List<ByteBuffer> commands = new ArrayList<>(sizes.size());
        for (int size : sizes) {
            commands.add(bytes.slice(bytes.position(), size));
            bytes.position(bytes.position() + size);
        }
        return new Parcel(session, number, commands);
    }

    int bytes() {
        int bytes = 0;
        for (ByteBuffer command : commands) {
            bytes += command.remaining();
        }
        return bytes;
    }

    long inflatedBytes() {
        long bytes = 0;
        for (ByteBuffer command : commands) {
            bytes += Commands.inflatedBytes(command);
        }
        return bytes;
    }
}
