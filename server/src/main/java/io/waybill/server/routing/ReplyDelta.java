package io.waybill.server.routing;

import static com.google.common.base.Preconditions.checkState;

import io.netty.util.collection.LongObjectHashMap;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.memory.Content;
import java.security.SecureRandom;
import java.util.List;

/**
 * Encodes a reply as the chunks that the asking node has {@linkplain Offer offered} and the bytes that it lacks. The owner
 * goes by the offer alone, and the asker holds on to what it offered, so neither tracks the other. The result is byte for
 * byte the reply that the owner made.
 */
final class ReplyDelta {
    /**
     * A chunk is known by its process and a counter. Tables and versions would not do, since their numbers are used again
     * by a rival owner, after an abandoned attempt and after a restore.
     */
    private static final long THIS_PROCESS = new SecureRandom().nextLong();

    /** Stands before new bytes. Any other number is one more than a place in the offer. */
    private static final int NEW = 0;

    private ReplyDelta() {}

    /**
     * A decoded reply, which can be the base of the next. It is one array, so keeping it costs the collector little.
     *
     * @param starts where each of the offer's chunks starts, and then where the last one ends
     */
    record Base(Offer offer, int[] starts, byte[] bytes) {
        static final Base NONE = new Base(new Offer(0, new long[0]), new int[1], new byte[0]);
    }

    static boolean suits(Content content) {
        for (int i = content.chunks().size() - 1; i >= 0; i--) {
            if (content.idOfChunk(i) != 0) {
                return true;
            }
        }
        return false;
    }

    static void encode(Content content, Offer offer, Packer out) {
        long[] offered = offer.process() == THIS_PROCESS ? offer.ids() : new long[0];
        LongObjectHashMap<Integer> places = new LongObjectHashMap<>(2 * offered.length + 2);
        for (int place = 0; place < offered.length; place++) {
            places.put(offered[place], Integer.valueOf(place));
        }
        List<byte[]> chunks = content.chunks();
        out.fixed(THIS_PROCESS).number(chunks.size());
        for (int i = 0; i < chunks.size(); i++) {
            long id = content.idOfChunk(i);
            Integer place = id == 0 ? null : places.get(id);
            if (place == null) {
                out.number(NEW).number(id).bytes(chunks.get(i));
            } else {
                out.number(place + 1L);
            }
        }
    }

    static Base decode(Unpacker in, Base base, int length) {
        long process = in.fixed();
        long[] ids = new long[in.count()];
        int[] starts = new int[ids.length + 1];
        byte[] bytes = new byte[length];
        for (int i = 0; i < ids.length; i++) {
            int step = in.count();
            ids[i] = step == NEW ? in.number() : base.offer.ids()[step - 1];
            byte[] source = step == NEW ? in.bytes() : base.bytes;
            int from = step == NEW ? 0 : base.starts[step - 1];
            int to = step == NEW ? source.length : base.starts[step];
            System.arraycopy(source, from, bytes, starts[i], to - from);
            starts[i + 1] = starts[i] + to - from;
        }
        checkState(starts[ids.length] == length, "The chunks do not make up the reply");
        return new Base(new Offer(process, ids), starts, bytes);
    }
}
