package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.waybill.ledger.raft.net.Frame;
import io.waybill.ledger.raft.net.Topic;
import io.waybill.ledger.raft.net.Topic.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedCopyTest {
    @TempDir
    Path root;

    /** The connection lives on, so only asking again can help. */
    @Test
    void aNodeCatchesUpThoughTheLeaderMissesTheEndOfItsCopy() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            cluster.tuning = config -> config.checkpointBytes(10_000);
            RaftLedger leader = cluster.startAll().node("n1");
            Path checkpoints = cluster.directory("n1").resolve("raft/checkpoints");
            for (int i = 0; i < 3; i++) {
                String[] before = checkpoints.toFile().list();
                await().until(() -> {
                    leader.propose(insert("filler", new byte[12_000])).join();
                    String[] now = checkpoints.toFile().list();
                    return now.length == 1 && now[0].startsWith("snapshot") && !Arrays.equals(now, before);
                });
            }
            cluster.start("n2");
            AtomicBoolean missed = new AtomicBoolean();
            connect(cluster, leader, "n2", Lane.FILES)
                    .channel()
                    .pipeline()
                    .addBefore("Link#0", null, new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object reply) {
                            if (((Frame) reply).body().length == 0 || missed.getAndSet(true)) {
                                context.fireChannelRead(reply);
                            }
                        }
                    });
            leader.membership().add(cluster.member("n2"));
            cluster.write("n1", "later");

            assertThat(cluster.has("n2", "later")).isTrue();
            assertThat(missed).isTrue();
        }
    }

    /** The leader drops its log between two probes, and hears the refusal of the first after it has offered its checkpoint. */
    @Test
    void aNodeCatchesUpThoughItsRefusalCrossesTheOfferOfACheckpoint() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(10)); // so that held calls last
            String leading = cluster.startAll().leader();
            RaftLedger leader = cluster.node(leading);
            String behind = cluster.others(leading).getFirst();
            String third = cluster.others(leading).getLast();
            cluster.stop(behind);
            TestCluster.copy(cluster.directory(behind), root.resolve("old"));
            cluster.start(behind);
            for (String key : List.of("lost", "lost too")) {
                cluster.write(leading, key);
                assertThat(cluster.has(behind, key)).isTrue();
            }
            cluster.crash(behind);
            TestCluster.delete(cluster.directory(behind));
            Files.move(root.resolve("old"), cluster.directory(behind));
            writeAndTakeCheckpoint(cluster, leading, "first");
            cluster.block(behind, third); // it follows nobody until it has heard both
            cluster.start(behind);
            CompletableFuture<Runnable> probe =
                    connect(cluster, leader, behind, Lane.LOG).holdNext(Topic.APPEND);
            CompletableFuture<Runnable> heartbeat =
                    connect(cluster, leader, behind, Lane.CONTROL).holdNext(Topic.HEARTBEAT);
            CompletableFuture<Runnable> offer =
                    connect(cluster, leader, behind, Lane.FILES).holdNext(Topic.INSTALL);
            cluster.heal();
            await().until(() -> probe.isDone()
                    && heartbeat.isDone()
                    && Connection.guardOf(cluster.node(behind)).mayFollow());

            writeAndTakeCheckpoint(cluster, leading, "second");
            heartbeat.join().run();
            await().until(offer::isDone);
            probe.join().run();
            cluster.write(leading, "later");

            cluster.awaitReady();
            assertThat(cluster.has(behind, "later")).isTrue();
        }
    }

    private static void writeAndTakeCheckpoint(TestCluster cluster, String id, String key) {
        cluster.write(id, key);
        CompletableFuture<Status> taken = new CompletableFuture<>();
        Connection.engineOf(cluster.node(id)).node().snapshot(taken::complete);
        assertThat(taken.join()).matches(Status::isOk);
    }

    /** The other lanes connect by themselves. */
    private static Connection connect(TestCluster cluster, RaftLedger from, String to, Lane lane) {
        return await().until(
                        () -> {
                            Connection.networkOf(from).tell(cluster.member(to), Topic.FILE, new byte[0]);
                            return Connection.between(from, to, lane);
                        },
                        open -> !open.isEmpty())
                .getFirst();
    }

    @Test
    void aCopyOfACheckpointThatIsGoneIsCancelledRatherThanRetried() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            GetFileRequest piece = GetFileRequest.newBuilder()
                    .setReaderId(1)
                    .setFilename("store/1.sst")
                    .setOffset(0)
                    .setCount(1)
                    .build();
            byte[] reply = Connection.networkOf(cluster.node("n1"))
                    .call(cluster.member("n1"), Topic.FILE, piece.toByteArray(), 60_000)
                    .join();

            assertThat(GetFileResponse.parseFrom(reply).getErrorResponse().getErrorCode())
                    .isEqualTo(RaftError.ECANCELED.getNumber());
        }
    }
}
