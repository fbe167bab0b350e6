package io.waybill.tables.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Family;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What an owner keeps of a table is what its rows say. */
class ResidentStateTest {
    private static final long TABLE = 300;

    private final AtomicLong clock = new AtomicLong(1_700_000_000_000L);
    private final Ledger ledger = new MemoryLedger(clock::get);
    private final QuietRows quiet = new QuietRows();

    @Test
    void aQuietRowFollowsChangesThatComeWithoutANewHead() {
        byte[] key = RowKind.RESPELLED.of(TABLE).pack();
        assertThat(rows().get(key)).isNull();

        apply(new Edit.Put(key, new byte[] {1}));
        assertThat(rows().get(key)).containsExactly(1);
        assertThat(rows().note(key)).isNull();

        apply(new Edit.DeleteRange(
                RowKind.table(TABLE).pack(), RowKind.table(TABLE).packEnd()));
        assertThat(rows().get(key)).isNull();
    }

    @Test
    void aKindThatWasEmptyHidesNoRowThatCameLaterOrIsAnothers() {
        byte[] earlier = RowKind.FORMER_TYPES.of(TABLE).tag('r').pack();
        byte[] later = RowKind.RESPELLED.of(TABLE).fixed(7).pack();
        apply(new Edit.Put(earlier, new byte[] {1}));
        List<byte[]> others = LongStream.range(TABLE + 1, TABLE + 5000)
                .mapToObj(id -> RowKind.RESPELLED.of(id).fixed(7).pack())
                .toList();
        others.forEach(key -> apply(new Edit.Put(key, new byte[] {3})));

        quiet.readAhead(ledger.rows(), TABLE);

        assertThat(rows().get(earlier)).containsExactly(1);
        assertThat(rows().get(later)).isNull();
        assertThat(others)
                .filteredOn(key -> Family.of(key) == Family.of(later))
                .isNotEmpty()
                .allMatch(key -> rows().get(key) != null);
        apply(new Edit.Put(later, new byte[] {2}));
        assertThat(rows().get(later)).containsExactly(2);
    }

    @Test
    void aQuietNoteAppearsAndLapses() {
        byte[] key = RowKind.ADOPTED.of(TABLE).pack();
        assertThat(rows().note(key)).isNull();

        apply(new Edit.Note(key, new byte[] {1}));
        assertThat(rows().note(key)).containsExactly(1);

        clock.addAndGet(Ledger.KEY_LIFETIME.toMillis());
        assertThat(rows().note(key)).isNull();
    }

    @Test
    void recentSnapshotsAgreeWithTheRowsThroughCommitsAndExpiries() {
        Random random = new Random(1);
        Overlay rows = new Overlay(ledger.rows(), List.of());
        Lineage resident = new Lineage(TABLE, rows);
        Lineage stored = new Lineage(TABLE, rows);
        for (long id = 1; id <= 200; id++) {
            Map<String, String> summary = Map.of("operation", "append", "note", "x".repeat(random.nextInt(10_000)));
            SnapshotInfo snapshot = new SnapshotInfo(
                    id, id == 1 ? null : id - 1, id, clock.get(), summary, "s3://b/" + id, 0, null, null, null);
            Entry entry = new Entry(Entry.firstOrdinalOf(id), id, snapshot.json());
            rows.put(ListKind.SNAPSHOTS.key(TABLE, entry.ordinal()), entry.row());
            resident.add(snapshot, entry, 7, id, 0, 1, random.nextBoolean(), "writer");
            long victim = id - random.nextInt(6);
            if (resident.expire(victim, new RefHeads(resident.ancestry(), List.of()))) {
                rows.delete(ListKind.SNAPSHOTS.key(TABLE, Entry.firstOrdinalOf(victim)));
            }

            for (long seen = id - 4; seen <= id; seen++) {
                assertThat(resident.landed(seen)).isEqualTo(stored.landed(seen));
                assertThat(resident.retains(seen)).isEqualTo(stored.retains(seen));
                assertThat(resident.snapshot(seen)).isEqualTo(stored.snapshot(seen));
            }
        }
    }

    private Rows rows() {
        return quiet.over(ledger.rows());
    }

    private void apply(Edit edit) {
        ledger.propose(new Command(null, List.of(), List.of(edit))).join();
    }
}
