package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.EPOCH;
import static io.waybill.ledger.store.Driver.bytes;
import static io.waybill.ledger.store.Driver.edits;
import static io.waybill.ledger.store.Driver.key;
import static io.waybill.ledger.store.Driver.keyed;
import static io.waybill.ledger.store.Driver.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the caches spare RocksDB. {@link ModelTest} checks that their answers are right. */
class ReadCacheTest {
    private static final int COMMITS = 2000;

    private final Random random = new Random(1);

    @Test
    void aWarmCommitAndItsLoadSeldomReadRocksDb(@TempDir Path directory) {
        try (Store store = Store.open(directory)) {
            Driver log = new Driver(store);
            log.apply(edits(put("Dlocked", ""), put("fname-lost", ""), new Edit.Note(bytes("census"), new byte[500])));
            loadAndCommit(log);
            store.raiseFormat(); // This waits for the writer.
            long before = store.stats().reads();

            loadAndCommit(log);

            assertThat(store.stats().reads() - before).isLessThan(COMMITS / 10);
        }
    }

    @Test
    void newTablesAskRocksDbOnlyAboutTheirOwnDirectories(@TempDir Path directory) {
        try (Store store = Store.open(directory)) {
            Driver log = new Driver(store);
            // So many keys that the heap cannot hold all of the tag's.
            for (int n = 0; n < 100; n++) {
                log.apply(edits(put("Lelsewhere/" + n, "x".repeat(100_000))));
            }
            store.raiseFormat();
            long before = store.stats().reads();

            for (int n = 0; n < COMMITS; n++) {
                String own = "Llake/db/t" + n + "/";
                List<Condition> apart = Stream.concat(
                                Stream.of(new Condition.Empty(bytes(own), bytes(own + "~"))),
                                Stream.of(own + "metadata/", own, "Llake/db/", "Llake/")
                                        .<Condition>map(
                                                outer -> new Condition.Empty(bytes(outer + "!"), bytes(outer + "#"))))
                        .toList();
                Command create = new Command(null, apart, List.of(put(own + "!" + n, "")));
                assertThat(log.apply(create)).isEqualTo(new Verdict.Applied());
            }

            assertThat(store.stats().reads() - before).isLessThan(COMMITS * 3 / 2);
            for (int n = 0; n < COMMITS; n++) {
                assertThat(new Condition.Empty(bytes("Llake/db/t" + n + "/"), bytes("Llake/db/t" + n + "/~"))
                                .holds(store.rows()))
                        .isFalse();
            }
        }
    }

    @Test
    void erasingATableLeavesTheOthersCached(@TempDir Path directory) {
        try (Store store = Store.open(directory)) {
            Driver log = new Driver(store);
            log.apply(edits(put("t1h", "gone"), put("t2h", "stays")));
            store.raiseFormat();

            log.apply(edits(put("t1s", "gone too"), new Edit.DeleteRange(bytes("t1"), bytes("t2"))));
            store.raiseFormat();
            long before = store.stats().reads();

            assertThat(store.rows().get(bytes("t2h"))).isEqualTo(bytes("stays"));
            assertThat(store.rows().get(bytes("t1h"))).isNull();
            assertThat(store.rows().get(bytes("t1s"))).isNull();
            assertThat(store.stats().reads()).isEqualTo(before);
        }
    }

    private void loadAndCommit(Driver log) {
        for (int n = 0; n < COMMITS; n++) {
            String table = "table" + n % 200;
            byte[] file = bytes("D" + random.nextLong());
            Condition neverRenamed = new Condition.Empty(bytes("f" + table + "/"), bytes("f" + table + "0"));
            assertThat(neverRenamed.holds(log.replica.rows())).isTrue();
            assertThat(log.replica.rows().note(file)).isNull();
            assertThat(log.replica.rows().note(bytes("census"))).hasSize(500);
            log.replica.rows().get(bytes(table));
            Command commit = new Command(
                    keyed(key(EPOCH, random)).claim(),
                    List.of(new Condition.Absent(file)),
                    List.of(put(table, "head " + n), new Edit.Note(file, new byte[8])));
            assertThat(log.apply(commit)).isEqualTo(new Verdict.Applied());
        }
    }
}
