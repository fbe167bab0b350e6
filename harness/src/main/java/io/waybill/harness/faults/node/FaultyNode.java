package io.waybill.harness.faults.node;

import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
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
        NodeConfig config = withOwnAccessKey(Path.of(args[1]));
        Switches switches = new Switches(config.dataDirectory());
        Seams seams = new Seams(
                () -> Instant.now().plusMillis(switches.clockOffsetMillis()),
                switches::mayReach,
                ledger -> {
                    ledger.logSyncs().afterEach(switches::awaitSlowDisk);
                    return bug.plantIn(new CrashingLedger(ledger, switches), switches);
                },
                raft -> adjust(raft, bug, switches));
        Node node = Node.start(config, seams);
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
    }

    /** The node signs with its id, by which the blob service can delay it alone. */
    private static NodeConfig withOwnAccessKey(Path file) {
        Map<String, String> environment = new HashMap<>(System.getenv());
        environment.put(
                "WAYBILL_STORAGE_S3_ACCESS__KEY__ID",
                NodeConfig.load(file, environment).id());
        return NodeConfig.load(file, environment);
    }

    private static RaftConfig adjust(RaftConfig raft, PlantedBug bug, Switches switches) {
        Optional.ofNullable(raft.archive())
                .map(it -> new ArchiveConfig(
                        new SwitchedArchive(it.storage(), switches), it.retention(), it.checkpointBytes(), it.site()))
                .ifPresent(raft::archive);
        Optional.ofNullable(Long.getLong(CHECKPOINT_BYTES)).ifPresent(raft::checkpointBytes);
        raft.packetFilter(switches::passes);
        return bug == PlantedBug.NO_DISK_GUARD ? raft.withoutDiskGuard() : raft;
    }
}
