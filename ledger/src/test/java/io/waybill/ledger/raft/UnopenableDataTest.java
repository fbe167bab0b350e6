package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data that does not open is replaced only if it is damaged and the other nodes can do without it. */
class UnopenableDataTest extends DamagedDisks {
    @Test
    void aLogThatDoesNotOpenIsReplacedAfterTheFoundersHaveLeft() throws IOException {
        try (TestCluster cluster = filled(1)) {
            for (String id : List.of("n2", "n3", "n4")) {
                cluster.start(id);
                cluster.node("n1").membership().add(cluster.member(id));
                cluster.node("n1").membership().promote(id);
            }
            cluster.awaitReady().node("n2").membership().remove("n1");
            cluster.crash("n1");
            cluster.awaitReady().write("n2", "row");
            cluster.awaitMarkOf("n2");
            cluster.crash("n2");
            Files.writeString(cluster.directory("n2").resolve("raft/log/CURRENT"), "garbage");
            cluster.write("n3", "later");

            cluster.start("n2");
            assertThat(cluster.has("n2", "later")).isTrue();
        }
    }

    /** Without its changes of members it would take itself for the only voter, and without its end for empty. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLogWhoseMembersOrEndCannotBeReadDoesNotOpen(boolean members) throws IOException {
        try (TestCluster cluster = filled(1, true)) {
            for (String id : List.of("n2", "n3")) {
                cluster.start(id);
                cluster.node("n1").membership().add(cluster.member(id));
                cluster.node("n1").membership().promote(id);
            }
            cluster.awaitReady().write("n1", "the last row");
            cluster.awaitMarkOf("n1");
            cluster.close();
            cluster.start("n1"); // which turns the log into table files
            cluster.crash("n1");
            for (Path file : MoreFiles.listFiles(cluster.directory("n1").resolve("raft/log"))) {
                String content = file.toString().endsWith(".sst") ? Files.readString(file, ISO_8859_1) : "";
                if (members ? content.contains("Configuration") : content.contains("the last row")) {
                    flip(file, members ? 20 : content.lastIndexOf("the last row"));
                }
            }

            assertThatThrownBy(() -> cluster.start("n1")).hasMessageContaining("is damaged");
            cluster.start("n2");
            cluster.start("n3");
            cluster.awaitReady().start("n1");
            cluster.assertReplicasAgree();
        }
    }

    /** The damaged log may be the only one with the last commit, if the other two went back by a moment. */
    @Test
    void aLogThatDoesNotOpenAfterAPowerCutIsReplacedOnlyOnceTheOperatorTrustsAnother() throws IOException {
        try (TestCluster cluster = filled(3, false)) {
            cluster.marks.beforeWrite = name -> checkState(!name.startsWith("closings/"));
            cluster.awaitVouching().close();
            cluster.marks.beforeWrite = _ -> {};
            Files.writeString(cluster.directory("n1").resolve("raft/log/CURRENT"), "garbage");
            RaftLedger waiting = cluster.start("n2");
            cluster.start("n3");
            await().untilAsserted(() -> assertThat(waiting.status().problem()).contains("trust-disk"));
            assertThatThrownBy(() -> cluster.start("n1")).hasMessageContaining("is damaged");

            waiting.trustDisk();
            cluster.awaitReady().start("n1");
            assertThat(cluster.has("n1", "warm")).isTrue();
            cluster.assertReplicasAgree();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatDoesNotOpenIsReplacedOnlyBesideAGoodReplica(boolean markEveryCommit) throws IOException {
        try (TestCluster cluster = filled(3, markEveryCommit)) {
            if (!markEveryCommit) {
                cluster.ids().forEach(cluster::stop);
            }
            cluster.close();
            Files.writeString(cluster.directory("n1").resolve("raft/log/CURRENT"), "garbage");
            assertThatThrownBy(() -> cluster.start("n1")).hasMessageContaining("is damaged");
            assertThat(cluster.directory("n1")).isDirectoryNotContaining("glob:**/damaged-*");

            cluster.start("n2");
            cluster.start("n3");
            cluster.awaitReady().start("n1");
            cluster.assertReplicasAgree();
        }
    }

    @Test
    void aStoreThatLacksItsManifestIsReplaced() throws IOException {
        try (TestCluster cluster = filled(3)) {
            cluster.crash("n2");
            for (Path file : MoreFiles.listFiles(cluster.directory("n2").resolve("store/current"))) {
                if (file.toString().contains("MANIFEST")) {
                    Files.delete(file);
                }
            }
            cluster.awaitReady().start("n2");
            cluster.assertReplicasAgree();
        }
    }

    @Test
    void aSoundCopyThatFailsToOpenIsKept() throws IOException {
        try (TestCluster cluster = filled(3)) {
            cluster.close();
            TestCluster.copy(cluster.directory("n1"), root.resolve("copy"));
            Files.move(cluster.directory("n1"), root.resolve("original")); // which keeps its inodes taken
            Files.move(root.resolve("copy"), cluster.directory("n1"));
            try (Store _ = Store.open(cluster.directory("n1").resolve("store"))) {
                assertThatThrownBy(() -> cluster.start("n1")).hasMessageContaining("lock");
            }
            assertThat(cluster.directory("n1")).isDirectoryNotContaining("glob:**/damaged-*");
            assertThat(cluster.startAll().has("n1", "warm")).isTrue();
        }
    }
}
