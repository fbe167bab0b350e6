package io.waybill.ledger.raft.bridge;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.common.base.Throwables;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.engine.CommitGate;
import io.waybill.ledger.raft.engine.ExtraField;
import io.waybill.ledger.raft.engine.ForkAlarm;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.engine.Vouches;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries JRaft's requests over our {@link Network}; {@link RaftAnswers} is the other end. Every peer counts as
 * connected, because JRaft would otherwise wait for a frozen one while it holds its lock, in the midst of an election.
 */
public final class RaftCalls implements RpcClient {
    /** How JRaft, which finds its transport in a global registry, is led to one node's network. */
    public static final class Options extends NodeOptions {
        private final Network network;
        private final Elections elections;
        private final ForkAlarm forkAlarm;
        private final CommitGate gate;
        private final BooleanSupplier votes;

        public Options(
                Network network, Elections elections, ForkAlarm forkAlarm, CommitGate gate, BooleanSupplier votes) {
            this.votes = votes;
            this.gate = gate;
            this.network = network;
            this.elections = elections;
            this.forkAlarm = forkAlarm;
        }

        @Override
        public int getElectionTimeoutMs() {
            return elections.timeoutMillis();
        }

        @Override
        public int getLeaderLeaseTimeoutMs() {
            return elections.resignAfterMillis();
        }
    }

    /** Named in META-INF/services. */
    @SPI(priority = 1)
    public static final class Factory implements RaftRpcFactory {
        @Override
        public void registerProtobufSerializer(String className, Object... arguments) {}

        @Override
        public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
            return new RaftCalls();
        }

        @Override
        public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
            throw new UnsupportedOperationException();
        }
    }

    private static final int SLOWEST_BYTES_PER_MILLI = 2000;

    private final FilePrefetch prefetch = new FilePrefetch();
    private @Nullable Options options;

    @Override
    public boolean init(RpcOptions given) {
        options = (Options) given;
        return true;
    }

    @Override
    public void invokeAsync(
            Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
        Options node = requireNonNull(options);
        Message message = request instanceof AppendEntriesRequest append ? extended(append, node) : (Message) request;
        Call call = new Call(node.network, Peers.member(endpoint), message, timeoutMillis);
        CompletableFuture<?> response = switch (request) {
            case AppendEntriesRequest append ->
                (isHeartbeat(append)
                                ? node.elections.sendHeartbeat(call.peer, message)
                                : call.send(Topic.APPEND, AppendEntriesResponse.parser()))
                        .whenComplete((reply, _) -> count(node.gate, call.peer, append, reply));
            case RequestVoteRequest ballot -> node.elections.canvass(call.peer, ballot);
            case TimeoutNowRequest _ -> call.send(Topic.TAKE_OVER, TimeoutNowResponse.parser());
            case InstallSnapshotRequest _ -> call.repeatUntilAnswered(Topic.INSTALL, InstallSnapshotResponse.parser());
            case GetFileRequest wanted ->
                prefetch.get(
                        wanted,
                        node.votes.getAsBoolean(),
                        piece -> new Call(node.network, call.peer, piece, FilePrefetch.patience(timeoutMillis))
                                .send(Topic.FILE, GetFileResponse.parser()));
            default -> CompletableFuture.failedFuture(new UnsupportedOperationException());
        };
        // The answer to an append commits entries, so it is taken where it arrives, without waking another thread.
        boolean appends = request instanceof AppendEntriesRequest append && !isHeartbeat(append);
        var _ = response.whenCompleteAsync(
                callback::complete, appends ? node.network.thread(Topic.Lane.LOG) : callback.executor());
    }

    private static AppendEntriesRequest extended(AppendEntriesRequest request, Options node) {
        AppendEntriesRequest fingerprinted = node.forkAlarm.fingerprinted(request);
        return isHeartbeat(request) && node.gate.wantsNotes()
                ? fingerprinted.toBuilder()
                        .mergeUnknownFields(ExtraField.NOTES_WANTED.with(1))
                        .build()
                : fingerprinted;
    }

    /** Only the reply to entries waits for a sync, so no other vouches for any. */
    private static void count(
            CommitGate gate, Member follower, AppendEntriesRequest request, @Nullable AppendEntriesResponse reply) {
        long note =
                reply != null && reply.getSuccess() ? ExtraField.NOTE.in(reply).orElse(Vouches.UNABLE) : Vouches.UNABLE;
        long synced = request.getEntriesCount() == 0 ? 0 : request.getPrevLogIndex() + request.getEntriesCount();
        gate.heard(request.getTerm(), Peers.peer(follower), note, synced);
    }

    private record Call(Network network, Member peer, Message request, long timeoutMillis) {
        <T> CompletableFuture<T> send(Topic topic, Parser<T> parser) {
            byte[] body = request.toByteArray();
            return network.call(peer, topic, body, timeoutMillis + body.length / SLOWEST_BYTES_PER_MILLI)
                    .thenApply(reply -> parse(reply, parser));
        }

        /** For work of any length, whose reply may be lost. It still fails once its connection does. */
        <T> CompletableFuture<T> repeatUntilAnswered(Topic topic, Parser<T> parser) {
            return send(topic, parser)
                    .exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof TimeoutException
                            ? repeatUntilAnswered(topic, parser)
                            : CompletableFuture.failedFuture(failure));
        }
    }

    static <T> T parse(byte[] bytes, Parser<T> parser) {
        try {
            // The message shares the reply's bytes, which saves a copy of each piece of a checkpoint.
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
            in.enableAliasing(true);
            return parser.parseFrom(in);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A heartbeat speaks only of entries that the follower has acknowledged, so it may overtake the others. */
    static boolean isHeartbeat(AppendEntriesRequest request) {
        return request.getEntriesCount() == 0 && !request.hasData();
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
        return true;
    }

    @Override
    public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
}
