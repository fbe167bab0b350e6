package io.waybill.harness.faults.node;

import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/** Runs a node that obeys its {@link Switches}. The arguments are a {@link PlantedBug} and a config file. */
public final class FaultyNode {
    /** A system property: the bytes of log between checkpoints, if not the usual. */
    public static final String CHECKPOINT_BYTES = "waybill.checkpoint-bytes";

    private FaultyNode() {}

    /** A local cluster of such nodes. */
    public static ClusterPlan plan(Path dir, PlantedBug bug) {
        return LocalCluster.in(dir).nodeMain(FaultyNode.class, bug.name());
    }

    public static void main(String[] args) {
        PlantedBug bug = PlantedBug.valueOf(args[0]);
        NodeConfig config = NodeConfig.load(Path.of(args[1]), System.getenv());
        Switches switches = new Switches(config.dataDirectory());
        Seams seams = new Seams(
                () -> Instant.now().plusMillis(switches.clockOffsetMillis()),
                switches::mayReach,
                ledger -> bug.plantIn(new CrashingLedger(ledger, switches), switches),
                raft -> adjust(raft, bug));
        Node node = Node.start(config, seams);
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
    }

    private static RaftConfig adjust(RaftConfig raft, PlantedBug bug) {
        Optional.ofNullable(Long.getLong(CHECKPOINT_BYTES)).ifPresent(raft::checkpointBytes);
        return bug == PlantedBug.NO_DISK_GUARD ? raft.withoutDiskGuard() : raft;
    }
}
