package io.waybill.ledger.raft.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;

/** How the fault tests lose packets on the connections that one node opens, as a firewall or a wrong MTU would. */
public interface PacketFilter {
    boolean passes(String peer, boolean outgoing, int bytes);

    /** As in TCP, nothing gets past a packet that never arrives. */
    default ChannelHandler onConnectionTo(String peer) {
        return new ChannelDuplexHandler() {
            private boolean sends = true;
            private boolean receives = true;

            @Override
            public void write(ChannelHandlerContext context, Object packet, ChannelPromise written) {
                sends &= passes(peer, true, ((ByteBuf) packet).readableBytes());
                if (sends) {
                    var _ = context.write(packet, written);
                } else {
                    ReferenceCountUtil.release(packet);
                    var _ = written.setSuccess();
                }
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object packet) {
                receives &= passes(peer, false, ((ByteBuf) packet).readableBytes());
                if (receives) {
                    context.fireChannelRead(packet);
                } else {
                    ReferenceCountUtil.release(packet);
                }
            }
        };
    }
}
