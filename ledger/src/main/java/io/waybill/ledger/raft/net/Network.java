package io.waybill.ledger.raft.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.MutualTls;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.net.Topic.Lane;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's connections to the others. Nothing here blocks its caller, whatever state a peer is in. */
public final class Network implements AutoCloseable {
    private static final long SILENCE_MILLIS = 1000;

    /** Enough that in a small cluster each incoming connection has a thread to itself. They start on first use. */
    private static final int INCOMING_THREADS = 20;

    private static final Executor LOOK_UPS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("raft-look-up", true));

    private record Route(Member peer, Lane lane) {}

    private final RaftConfig config;
    private final LongSupplier cluster;
    private final IntSupplier electionTimeoutMillis;
    private final EventLoopGroup loops;
    private final EventLoopGroup incoming;
    private final List<EventLoop> loopOfLane;
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private final AtomicLong calls = new AtomicLong(Frame.NO_REPLY);
    private final SentBytes sent = new SentBytes();
    private final Reachability reachability;
    private volatile boolean closed;

    public Network(RaftConfig config, LongSupplier cluster) {
        this(config, cluster, () -> Math.toIntExact(config.electionTimeout().toMillis()));
    }

    public Network(RaftConfig config, LongSupplier cluster, IntSupplier electionTimeoutMillis) {
        this.electionTimeoutMillis = electionTimeoutMillis;
        this.config = config;
        this.cluster = cluster;
        this.reachability = new Reachability(config.self(), this);
        this.loops = new LeastUsedLoops(Lane.values().length, "raft-network", config.polling());
        this.incoming = new LeastUsedLoops(INCOMING_THREADS, "raft-incoming", config.polling());
        this.loopOfLane =
                Stream.generate(loops::next).limit(Lane.values().length).toList();
        thread(Lane.REQUESTS).execute(() -> LeastUsedLoops.carriesRequests(true));
    }

    public long cluster() {
        return cluster.getAsLong();
    }

    public Reachability reachability() {
        return reachability;
    }

    /** The longest round trip with which the election timeout lets a leader stay. */
    public long roundTripMillis() {
        return electionTimeoutMillis.getAsInt() / 2;
    }

    /** The thread that sends on a lane and hears its replies. What runs there sends without waking another. */
    public ScheduledExecutorService thread(Lane lane) {
        return loopOfLane.get(lane.ordinal());
    }

    public void listen(Dispatcher dispatcher, MembersOnly.Hosts callers) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops, incoming)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(pipeline(config.self(), dispatcher, callers))
                .bind(config.self().host(), config.self().raftPort())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalStateException(
                    "Cannot listen for other nodes on %s port %d: %s"
                            .formatted(config.self().host(), config.self().raftPort(), bound.cause()),
                    bound.cause());
        }
    }

    /** Sends a message that may be lost. */
    public void tell(Member peer, Topic topic, byte[] body) {
        if (mayReach(peer) && reachability.allows(peer.id(), topic.code)) {
            link(peer, topic).tell(frame(peer, topic.code, Frame.NO_REPLY, body));
        }
    }

    /** The reply completes on a network thread. */
    public CompletableFuture<byte[]> call(Member peer, Topic topic, byte[] body, long timeoutMillis) {
        if (!mayReach(peer)) {
            return CompletableFuture.failedFuture(new UnavailableException("No route to " + peer.id()));
        }
        if (!reachability.allows(peer.id(), topic.code)) {
            return CompletableFuture.failedFuture(
                    UnavailableException.unsent("Messages to " + peer.id() + " get lost"));
        }
        try {
            Frame request = frame(peer, topic.code, calls.incrementAndGet(), body);
            return link(peer, topic).call(request, timeoutMillis).whenComplete((_, failure) -> {
                if (failure instanceof TimeoutException && topic != Topic.ECHO) {
                    hangUpIfSilent(peer);
                }
            });
        } catch (RejectedExecutionException | IllegalStateException _) {
            return CompletableFuture.failedFuture(new UnavailableException("This node is stopping"));
        }
    }

    /** Calls peers at once, and waits for those that answer in time. */
    public Map<Member, byte[]> callAll(Collection<Member> peers, Topic topic, byte[] body, long timeoutMillis) {
        Map<Member, byte[]> replies = new ConcurrentHashMap<>();
        peers.stream()
                .map(peer -> call(peer, topic, body, timeoutMillis)
                        .thenAccept(reply -> replies.put(peer, reply))
                        .exceptionally(_ -> null))
                .toList()
                .forEach(CompletableFuture::join);
        return replies;
    }

    public long bytesSent() {
        return sent.total();
    }

    @Override
    public void close() {
        closed = true;
        Stream.of(loops, incoming)
                .forEach(group -> group.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly(5, SECONDS));
    }

    /** Frees what is queued for a frozen peer, and after a partition spares the wait for TCP's next retransmission. */
    private void hangUpIfSilent(Member peer) {
        Link control = links.get(new Route(peer, Lane.CONTROL));
        if (control != null && control.silentNanos() > longestSilence().toNanos()) {
            EnumSet.complementOf(EnumSet.of(Lane.ECHOES)).forEach(lane -> hangUp(peer, lane));
        }
    }

    /** How long a sound connection may take to bring an answer that needs no work. */
    Duration longestSilence() {
        return Duration.ofMillis(Math.max(SILENCE_MILLIS, electionTimeoutMillis.getAsInt()));
    }

    void hangUp(Member peer, Lane lane) {
        Link link = links.remove(new Route(peer, lane));
        if (link != null) {
            link.close();
        }
    }

    private boolean mayReach(Member peer) {
        return !closed && (peer.equals(config.self()) || config.mayReach().test(peer.id()));
    }

    private Frame frame(Member peer, int code, long call, byte[] body) {
        reachability.sends(peer.id(), code, body);
        return new Frame(code, call, cluster(), config.self().id(), peer.id(), body);
    }

    private Link link(Member peer, Topic topic) {
        return links.compute(
                new Route(peer, topic.lane),
                (_, link) -> link == null || link.shouldReopen() ? open(peer, topic.lane) : link);
    }

    private Link open(Member peer, Lane lane) {
        Link link = new Link(config.clock(), thread(lane), handler -> connect(peer, lane, handler));
        link.watch(() -> {
            if (mayReach(peer)) {
                link.tell(frame(peer, Frame.PROBE, Frame.NO_REPLY, new byte[0]));
            }
        });
        return link;
    }

    /** Looking up a dead peer's name can take seconds, so that is not left to the lane's thread. */
    private ChannelFuture connect(Member peer, Lane lane, ChannelHandler handler) {
        EventLoop loop = loopOfLane.get(lane.ordinal());
        ChannelFuture opened = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(Math.max(1000, roundTripMillis())))
                .handler(pipeline(peer, handler, null))
                .register();
        ChannelPromise connected = new DefaultChannelPromise(opened.channel(), loop);
        opened.addListener(_ -> {
            if (opened.isSuccess()) {
                LOOK_UPS.execute(() -> {
                    var _ = opened.channel().connect(new InetSocketAddress(peer.host(), peer.raftPort()), connected);
                });
            } else {
                var _ = connected.setFailure(opened.cause());
            }
        });
        return connected;
    }

    private ChannelHandler pipeline(Member listener, ChannelHandler handler, MembersOnly.@Nullable Hosts callers) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(sent);
                Supplier<MutualTls> tls = config.tls();
                if (tls != null) {
                    SslContext end =
                            callers == null ? tls.get().client() : tls.get().server();
                    channel.pipeline().addLast(end.newHandler(channel.alloc(), listener.host(), listener.raftPort()));
                    if (callers != null) {
                        channel.pipeline().addLast(new MembersOnly(callers));
                    }
                }
                Frame.addCodec(channel.pipeline());
                channel.pipeline().addLast(handler);
                PacketFilter filter = config.packetFilter();
                if (filter != null && callers == null && !listener.equals(config.self())) {
                    channel.pipeline().addFirst(filter.onConnectionTo(listener.id()));
                }
            }
        };
    }
}
