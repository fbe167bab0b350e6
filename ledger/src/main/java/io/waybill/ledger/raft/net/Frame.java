package io.waybill.ledger.raft.net;

import static com.google.common.base.Preconditions.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One message between nodes.
 *
 * @param code a {@link Topic}'s in a request, and the outcome in a reply
 * @param call pairs a reply with its request, or is {@link #NO_REPLY}
 */
public record Frame(int code, long call, long cluster, String from, String to, byte[] body) {
    static final long NO_REPLY = 0;
    public static final long NO_CLUSTER = 0;
    static final int OK = 0;
    static final int FAILED = 1;
    static final int REFUSED = 2;

    /** No handler saw the request. */
    static final int TURNED_AWAY = 3;

    /** The code of a request that only gives a quiet connection something to carry. */
    static final int PROBE = 0;

    private static final int FORMAT = 4;
    private static final int MAX_BYTES = 1 << 30;
    private static final int PREAMBLE_BYTES = 22;

    private static final byte[] PREAMBLE_BODY = {0};

    private static final String DAMAGED = "A message was damaged on its way";
    private static final String TOO_OLD = "It runs a release before 0.5.0, unless its first message was damaged."
            + " Upgrade all nodes to 0.5.0 first, or stop them all before you replace any";

    Frame reply(int outcome, byte[] answer) {
        return new Frame(outcome, call, cluster, to, from, answer);
    }

    static void addCodec(ChannelPipeline pipeline) {
        // Frames that are sent together share a system call.
        pipeline.addLast(
                new FlushConsolidationHandler(FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
        pipeline.addLast(new Splitter(), new Decoder(), new Encoder());
    }

    private byte[] head() {
        return new Packer()
                .tag(FORMAT)
                .tag(code)
                .number(call)
                .fixed(cluster)
                .text(from)
                .text(to)
                .pack();
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static final class Encoder extends MessageToByteEncoder<Frame> {
        @Override
        protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
            byte[] head = frame.head();
            int length = head.length + frame.body.length + Integer.BYTES;
            out.ensureWritable(PREAMBLE_BYTES + Integer.BYTES + length);
            write(new Frame(PROBE, NO_REPLY, length, "", "", PREAMBLE_BODY).head(), PREAMBLE_BODY, out);
            write(head, frame.body, out);
        }

        private static void write(byte[] head, byte[] body, ByteBuf out) {
            int length = head.length + body.length;
            out.writeInt(length + Integer.BYTES).writeBytes(head).writeBytes(body);
            out.writeInt(checksum(out.nioBuffer(out.writerIndex() - length, length)));
        }
    }

    /**
     * A frame's checksum comes too late for its length: with a bit flipped there, the receiver would take all later frames
     * for the rest of this one. So a <i>preamble</i> gives the length first, under a checksum of its own. It has the form
     * of a probe, with the length for a cluster. Releases before 0.5.0 send none, and are refused by that.
     */
    private static final class Splitter extends ByteToMessageDecoder {
        private static final int LENGTH_AT = 7;
        private static final int CHECKSUM_AT = PREAMBLE_BYTES - Integer.BYTES;

        private boolean hasHeard;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            ByteBuf next = in.slice();
            String complaint = hasHeard ? DAMAGED : TOO_OLD;
            checkState(next.readableBytes() < Integer.BYTES || next.getInt(0) == CHECKSUM_AT, complaint);
            if (next.readableBytes() < PREAMBLE_BYTES + Integer.BYTES) {
                return;
            }
            int length = next.getInt(PREAMBLE_BYTES);
            int checksum = checksum(next.nioBuffer(Integer.BYTES, CHECKSUM_AT - Integer.BYTES));
            checkState(next.getLong(LENGTH_AT) == length && next.getInt(CHECKSUM_AT) == checksum, complaint);
            hasHeard = true;
            checkState(length >= 0 && length <= MAX_BYTES, "A message of %s bytes is too long", length);
            if (in.readableBytes() >= PREAMBLE_BYTES + Integer.BYTES + length) {
                out.add(in.skipBytes(PREAMBLE_BYTES + Integer.BYTES).readRetainedSlice(length));
            }
        }
    }

    private static final class Decoder extends MessageToMessageDecoder<ByteBuf> {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) {
            ByteBuf content = bytes.readSlice(bytes.readableBytes() - Integer.BYTES);
            Unpacker in = new Unpacker(content.nioBuffer());
            int format = in.tag();
            if (format != FORMAT) {
                throw new IllegalStateException(
                        "It speaks format %d, but this version of Waybill speaks format %d".formatted(format, FORMAT));
            }
            checkState(checksum(content.nioBuffer()) == bytes.readInt(), DAMAGED);
            out.add(new Frame(in.tag(), in.number(), in.fixed(), in.text(), in.text(), in.rest()));
        }
    }
}
