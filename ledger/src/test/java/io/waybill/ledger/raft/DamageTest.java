package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.delete;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.store.Backups;
import io.waybill.ledger.store.CheckpointCheck;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.DamageException;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged replica halts, gives its damage to no other, and is replaced from a good one. */
class DamageTest extends DamagedDisks {
    @Test
    void aBadReadHaltsTheNodeWhichThenCopiesFromTheOthers() throws IOException {
        try (TestCluster cluster = filled(3)) {
            flipABit(cluster, "n2");
            assertThatThrownBy(() -> cluster.node("n2").rows().get(bytes("cold")))
                    .isInstanceOf(DamageException.class);
            assertHaltsAndIsRepaired(cluster, "n2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatOffersADamagedCheckpointHaltsAndNobodyTakesIt(boolean inAFilter) throws IOException {
        try (TestCluster cluster = filled(1)) {
            cluster.node("n1").backup(root.resolve("backup"));
        }
        try (TestCluster cluster = new TestCluster(root.resolve("restored"), 3)) {
            RaftLedger.restore(
                    root.resolve("backup"),
                    Fencing.IF_STOPPED,
                    cluster.config("n1")); // so that an empty node needs a checkpoint
            cluster.startAll().node("n1").membership().moveLeader("n1");
            cluster.write("n3", "row");
            cluster.crash("n2");
            delete(cluster.directory("n2"));
            if (inAFilter) {
                flipABitThatRocksDbOverlooks(largestTable(cluster, "n1"));
            } else {
                flipABit(cluster, "n1");
            }
            cluster.start("n2");
            assertHaltsAndIsRepaired(cluster, "n1");
        }
    }

    @Test
    void aScheduledHashFindsDamageThatNobodyReads() throws IOException {
        try (TestCluster cluster = filled(3)) {
            cluster.close();
            cluster.startAll().close(); // nothing is cached
            flipABit(cluster, "n3");
            cluster.tuning = config -> config.hashInterval(Duration.ofSeconds(1));
            cluster.founders.forEach(node -> cluster.start(node.id()));
            assertHaltsAndIsRepaired(cluster, "n3");
        }
    }

    @Test
    void aReplicaThatDiffersIsReportedAndReplaced() {
        try (TestCluster cluster = filled(3)) {
            giveAStrayRowToN3(cluster);
            await().until(() -> cluster.node("n2").lastComparison().differs());

            assertHaltsAndIsRepaired(cluster, "n3");
            await().until(() -> !cluster.node("n2").lastComparison().differs());
        }
    }

    @Test
    void aReplicaThatWasOutvotedNeverRunsOnItsOwnDataAgain() {
        try (TestCluster cluster = filled(3)) {
            giveAStrayRowToN3(cluster);
            await().until(() -> cluster.halts.remove("n3") != null);
            cluster.crash("n3");
            cluster.isolate("n3");
            assertThatThrownBy(() -> cluster.start("n3")).hasMessageContaining("differs");
            RaftLedger.salvage(cluster.config("n3"), root.resolve("salvaged"));
            assertThat(Backups.caveat(root.resolve("salvaged"))).contains("differs from that of most voters");

            cluster.heal();
            cluster.start("n3");
            assertThat(cluster.has("n3", "row")).isTrue();
            assertThat(cluster.has("n3", "stray")).isFalse();
        }
    }

    /** Emptied, it could not vote until the third returns. */
    @Test
    void aDamagedNodeKeepsItsDataWhileTheClusterNeedsItsVote() throws IOException {
        try (TestCluster cluster = filled(3)) {
            cluster.node("n1").membership().moveLeader("n1");
            cluster.crash("n3");
            flipABit(cluster, "n2");
            assertThatThrownBy(() -> cluster.node("n2").rows().get(bytes("cold")))
                    .isInstanceOf(DamageException.class);
            await().until(() -> cluster.halts.containsKey("n2")
                    && !cluster.node("n1").status().ready());
            cluster.crash("n2");
            cluster.start("n2");

            assertThat(cluster.directory("n2")).isDirectoryNotContaining("glob:**/damaged-*");
            cluster.awaitReady().write("n1", "row");
        }
    }

    @Test
    void theOnlyCopyIsKeptThoughDamagedAndIsNotSavedAsABackup() throws IOException {
        try (TestCluster cluster = filled(1)) {
            flipABit(cluster, "n1");
            assertThatThrownBy(() -> cluster.node("n1").backup(root.resolve("backups/bad")))
                    .isInstanceOf(DamageException.class);
            assertThat(root.resolve("backups")).isEmptyDirectory();
            await().until(() -> cluster.halts.containsKey("n1"));

            cluster.crash("n1");
            assertThat(cluster.startAll().has("n1", "warm")).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Cannot read or write the log: Fail to append log entries       | 0    | FULL
            The log in /d is damaged; the lines logged before say how      | 9    | FULL
            The log in /d is damaged; the lines logged before say how      | 9000 | DAMAGED
            Cannot apply the log: While appending: No space left on device | 9000 | FULL
            The ledger's data in /d is damaged: block checksum mismatch    | 0    | DAMAGED
            Cannot read or write the log: Corrupted entry at index=7       | 9000 | DAMAGED
            Cannot read or write the log: Fail to get entry at index=64    | 9000 | DAMAGED
            The log has not reached the disk for 60 s                      | 0    | OTHER
            """)
    void aFullDiskDamageAndAStallAreToldApart(String failure, long freeMegabytes, DiskTrouble expected) {
        assertThat(DiskTrouble.of(failure, freeMegabytes << 20)).isEqualTo(expected);
        assertThat(expected.explain(failure, root).contains("copies from")).isEqualTo(expected == DiskTrouble.DAMAGED);
    }

    private static void giveAStrayRowToN3(TestCluster cluster) {
        cluster.crash("n3");
        try (Store store = Store.open(cluster.directory("n3").resolve("store"))) {
            ByteBuffer stray = ByteBuffer.wrap(Commands.encode(insert("stray", new byte[1])));
            store.apply(List.of(new Entry(store.appliedIndex() + 1, store.timeMillis(), stray)));
            // The node will skip the real entry at that index, which must not be a write that it waits for.
            await().until(() -> cluster.node("n1").status().commitIndex() >= store.appliedIndex());
        }
        cluster.start("n3");
        cluster.awaitReady().write("n3", "row");
        cluster.node("n1").replicaHashes();
    }

    private static void flipABit(TestCluster cluster, String id) throws IOException {
        Path table = largestTable(cluster, id);
        flip(table, Files.size(table) / 2);
    }

    /** Its check of a table file skips the pieces of the Bloom filter, which are the first bytes after the rows. */
    private void flipABitThatRocksDbOverlooks(Path table) throws IOException {
        Path trial = Files.copy(table, root.resolve("trial.sst"));
        for (long at = VALUE.length; at < Files.size(table); at++) {
            flip(trial, at);
            if (catchThrowable(() -> CheckpointCheck.blocks(trial)) == null) {
                flip(table, at);
                return;
            }
            flip(trial, at);
        }
        fail("Every bit of %s is checked", table);
    }

    private static Path largestTable(TestCluster cluster, String id) throws IOException {
        return Collections.max(
                MoreFiles.listFiles(cluster.directory(id).resolve("store/current")).stream()
                        .filter(file -> file.toString().endsWith(".sst"))
                        .toList(),
                Comparator.comparingLong(file -> file.toFile().length()));
    }

    private static void assertHaltsAndIsRepaired(TestCluster cluster, String id) {
        await().untilAsserted(() -> assertThat(cluster.halts.get(id)).contains("is damaged"));
        // A supervisor would start it again each time that it halts.
        await().until(() -> {
            if (cluster.halts.remove(id) != null) {
                cluster.crash(id);
                cluster.start(id);
            }
            return cluster.node(id).status().ready()
                    && MoreFiles.listFiles(cluster.directory(id)).toString().contains("damaged-");
        });
        cluster.assertReplicasAgree();
        cluster.ids()
                .forEach(node ->
                        assertThat(cluster.node(node).rows().get(bytes("cold"))).isEqualTo(VALUE));
        assertThat(cluster.halts).isEmpty();
    }
}
