package io.waybill.ledger.raft;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.waybill.ledger.Command;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.List;

/**
 * One message between nodes.
 *
 * @param code a {@link Topic}'s in a request, and the outcome in a reply
 * @param call pairs a reply with its request, or is {@link #NO_REPLY}
 */
record Frame(int code, long call, long cluster, String from, String to, byte[] body) {
    static final long NO_REPLY = 0;
    static final int OK = 0;
    static final int FAILED = 1;
    static final int REFUSED = 2;

    private static final int FORMAT = 1;
    private static final int MAX_BYTES = Command.MAX_BYTES + (32 << 20);

    Frame reply(int outcome, byte[] answer) {
        return new Frame(outcome, call, cluster, to, from, answer);
    }

    static void addCodec(ChannelPipeline pipeline) {
        pipeline.addLast(new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, 4, 0, 4), new Decoder(), new Encoder());
    }

    private static final class Encoder extends MessageToByteEncoder<Frame> {
        @Override
        protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
            byte[] head = new Packer()
                    .tag(FORMAT)
                    .tag(frame.code)
                    .number(frame.call)
                    .fixed(frame.cluster)
                    .text(frame.from)
                    .text(frame.to)
                    .pack();
            out.writeInt(head.length + frame.body.length).writeBytes(head).writeBytes(frame.body);
        }
    }

    private static final class Decoder extends MessageToMessageDecoder<ByteBuf> {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) {
            Unpacker in = new Unpacker(bytes.nioBuffer());
            int format = in.tag();
            if (format != FORMAT) {
                throw new IllegalStateException(
                        "It speaks format %d, but this version of Waybill speaks format %d".formatted(format, FORMAT));
            }
            out.add(new Frame(in.tag(), in.number(), in.fixed(), in.text(), in.text(), in.rest()));
        }
    }
}
