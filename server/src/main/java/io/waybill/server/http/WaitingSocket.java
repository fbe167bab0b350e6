package io.waybill.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A connection in the {@link AcceptQueue}, which no event loop has yet. The end of a stream can be seen only behind its
 * bytes, so this reads them ahead, and gives them to the loop as the connection's first.
 */
final class WaitingSocket extends ChannelInboundHandlerAdapter {
    /** Enough for a TLS hello or a usual commit. Whoever has sent more is taken to be still there. */
    private static final int MOST_READ_AHEAD = 8 << 10;

    private static final int PIECE = 2 << 10;

    private static final AttributeKey<Duration> WAITED = AttributeKey.valueOf(WaitingSocket.class, "waited");

    private final Channel channel;
    private final InetAddress host;
    private final long since = System.nanoTime();
    private final ByteBuf ahead = Unpooled.buffer(0, MOST_READ_AHEAD);

    WaitingSocket(Channel channel) {
        this.channel = channel;
        this.host = channel.remoteAddress() instanceof InetSocketAddress remote
                ? remote.getAddress()
                : InetAddress.getLoopbackAddress();
    }

    InetAddress host() {
        return host;
    }

    Duration waited() {
        return Duration.ofNanos(System.nanoTime() - since);
    }

    /** Whether the other end is still open. It does not block. */
    boolean hasCaller() {
        SocketChannel socket =
                (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
        try {
            int read = 1;
            while (read > 0 && ahead.maxWritableBytes() > 0) {
                read = ahead.writeBytes(socket, Math.min(PIECE, ahead.maxWritableBytes()));
            }
            return read >= 0;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the channel, for a loop to take. */
    Channel resume() {
        channel.attr(WAITED).set(waited());
        channel.pipeline().addFirst(this);
        return channel;
    }

    /** How long a connection waited to be read, once. Null if it did not. */
    static @Nullable Duration takeWait(Channel channel) {
        return channel.hasAttr(WAITED) ? channel.attr(WAITED).getAndSet(null) : null;
    }

    void close() {
        channel.unsafe().closeForcibly();
        ahead.release();
    }

    @Override
    public void channelActive(ChannelHandlerContext socket) {
        socket.fireChannelActive().fireChannelRead(ahead).fireChannelReadComplete();
        socket.pipeline().remove(this);
    }
}
