package io.waybill.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * The first line on a request's way, where new connections wait until the event loops can read them promptly.
 *
 * <p>The kernel's backlog and a loop's tasks are served oldest first, however old. Once that wait passes the clients'
 * timeout every reply is late, and each timeout adds a connection. So this takes sockets out of the backlog at once, and
 * gives the loops only a few for each round. The newest goes first, since its caller has the most time left, and one whose
 * caller has gone is closed before it costs a handshake or a request. Hosts take turns, so that a probe passes a crowd.
 *
 * <p>It answers nobody, since it cannot tell what was sent. Only the thread that accepts uses it. See journal/accept-queue.md.
 */
final class AcceptQueue extends ChannelInboundHandlerAdapter {
    /** Even with handshakes, these add only tens of milliseconds to a loop's round. */
    static final int UNREAD_PER_LOOP = 16;

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private final int mostOpen;
    private final int mostUnread;
    private final Duration longestWait;
    private final BooleanSupplier serves;
    /** In the order of their turns. No host's set is empty, and each has the oldest first. */
    private final SequencedMap<InetAddress, SequencedSet<WaitingSocket>> hosts = new LinkedHashMap<>();

    private int open;
    private int unread;
    private boolean hasServed;

    AcceptQueue(Listener.Limits limits, BooleanSupplier serves) {
        this.serves = serves;
        mostOpen = limits.connections() + ConnectionLimiter.MAX_TURNED_AWAY;
        mostUnread = UNREAD_PER_LOOP * limits.threads();
        longestWait = limits.patience();
    }

    @Override
    public void channelRead(ChannelHandlerContext port, Object accepted) {
        countOpen(port, 1);
        if (hasRoom()) {
            pass(port, (Channel) accepted);
            return;
        }
        WaitingSocket socket = new WaitingSocket((Channel) accepted);
        hosts.computeIfAbsent(socket.host(), _ -> new LinkedHashSet<>()).add(socket);
        lookLater(port, socket);
    }

    @Override
    public void channelInactive(ChannelHandlerContext port) {
        hosts.values().forEach(sockets -> sockets.forEach(WaitingSocket::close));
        hosts.clear();
        port.fireChannelInactive();
    }

    /**
     * A node that is starting meets all who have waited for it, and can serve none before it has applied its log. It takes them
     * one at a time, since their handshakes on every loop would leave the log's thread a fraction of a core (journal/power-cut.md).
     */
    private boolean hasRoom() {
        hasServed = hasServed || serves.getAsBoolean();
        return unread < (hasServed ? mostUnread : 1);
    }

    private void pass(ChannelHandlerContext port, Channel socket) {
        unread++;
        port.fireChannelRead(socket);
        if (!socket.isOpen()) {
            // No loop may have taken it, and then its futures never complete.
            unread--;
            countOpen(port, -1);
            return;
        }
        socket.closeFuture().addListener(_ -> tell(port, () -> countOpen(port, -1)));
        // A task that is scheduled runs only after the loop has looked at its connections again.
        var _ = socket.eventLoop().schedule(() -> tell(port, () -> wasRead(port)), 0, NANOSECONDS);
    }

    private void wasRead(ChannelHandlerContext port) {
        unread--;
        while (hasRoom() && !hosts.isEmpty()) {
            InetAddress host = hosts.firstEntry().getKey();
            WaitingSocket newest =
                    hosts.putLast(host, hosts.firstEntry().getValue()).getLast();
            remove(newest);
            if (newest.hasCaller()) {
                pass(port, newest.resume());
            } else {
                close(port, newest);
            }
        }
    }

    private void lookLater(ChannelHandlerContext port, WaitingSocket socket) {
        Runnable look = () -> {
            SequencedSet<WaitingSocket> others = hosts.get(socket.host());
            if (others == null || !others.contains(socket)) {
                return;
            }
            if (socket.waited().compareTo(longestWait) < 0 && socket.hasCaller()) {
                lookLater(port, socket);
            } else {
                remove(socket);
                close(port, socket);
            }
        };
        var _ = port.executor().schedule(look, BETWEEN_LOOKS.toNanos(), NANOSECONDS);
    }

    private void remove(WaitingSocket socket) {
        hosts.computeIfPresent(socket.host(), (_, all) -> all.remove(socket) && all.isEmpty() ? null : all);
    }

    private void close(ChannelHandlerContext port, WaitingSocket socket) {
        socket.close();
        countOpen(port, -1);
    }

    /** A node that runs out of open files halts, so beyond its limit sockets stay in the kernel's backlog. */
    private void countOpen(ChannelHandlerContext port, int change) {
        open += change;
        port.channel().config().setAutoRead(open < mostOpen);
    }

    private static void tell(ChannelHandlerContext port, Runnable news) {
        if (port.channel().isOpen()) {
            port.executor().execute(news);
        }
    }
}
