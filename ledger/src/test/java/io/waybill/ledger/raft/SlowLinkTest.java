package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.google.protobuf.ByteString;
import io.waybill.ledger.raft.bridge.RaftCalls;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLinkTest {
    private static final long CLUSTER = 7;
    private static final long MILLIS_A_PIECE = 200;
    /** Ample for one piece, and too short for one that is sent behind eight others. */
    private static final long TIMEOUT_MILLIS = 4 * MILLIS_A_PIECE;

    private final Executor onePieceLater = CompletableFuture.delayedExecutor(MILLIS_A_PIECE, MILLISECONDS);
    private CompletableFuture<byte[]> lastPiece = CompletableFuture.completedFuture(null);

    @Test
    void piecesOfACheckpointThatAreAskedForEarlyDoNotTimeOutBehindEachOther(@TempDir Path root) {
        Member node = new Member("a", "127.0.0.1", TestCluster.freePort(), TestCluster.freePort());
        RaftConfig config = new RaftConfig(node, List.of(node), root, new TestCluster.MemoryMarks());
        try (Network network = new Network(config, () -> CLUSTER)) {
            Dispatcher leader = new Dispatcher(config, network, _ -> {});
            leader.answer(Topic.FILE, (_, request) -> sendSlowly(GetFileRequest.parseFrom(request)));
            network.listen(leader, _ -> true);
            RaftCalls follower = new RaftCalls();
            follower.init(new RaftCalls.Options(network, null, null, null, () -> true));

            for (int offset = 0; offset < 12; offset++) {
                assertThat(fetch(follower, node, offset).getData()).isEqualTo(contentAt(offset));
            }
        }
    }

    private CompletableFuture<byte[]> sendSlowly(GetFileRequest piece) {
        byte[] reply = GetFileResponse.newBuilder()
                .setEof(false)
                .setData(contentAt(piece.getOffset()))
                .build()
                .toByteArray();
        lastPiece = lastPiece.thenApplyAsync(_ -> reply, onePieceLater);
        return lastPiece;
    }

    private static GetFileResponse fetch(RaftCalls calls, Member leader, int offset) {
        GetFileRequest piece = GetFileRequest.newBuilder()
                .setReaderId(1)
                .setFilename("store/1.sst")
                .setOffset(offset)
                .setCount(1)
                .build();
        CompletableFuture<GetFileResponse> reply = new CompletableFuture<>();
        calls.invokeAsync(
                Peers.peer(leader).getEndpoint(),
                piece,
                null,
                new InvokeCallback() {
                    @Override
                    public void complete(Object response, Throwable failure) {
                        var _ = failure == null
                                ? reply.complete((GetFileResponse) response)
                                : reply.completeExceptionally(failure);
                    }

                    @Override
                    public Executor executor() {
                        return Runnable::run;
                    }
                },
                TIMEOUT_MILLIS);
        return reply.join();
    }

    private static ByteString contentAt(long offset) {
        return ByteString.copyFrom(new byte[] {(byte) offset});
    }
}
