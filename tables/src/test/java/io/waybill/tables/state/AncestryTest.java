package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.tables.state.Ancestry.Place;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jumps change no answer: a table is compared with its twin, whose rows are as release 0.6.0 writes them. */
class AncestryTest {
    private static final long TABLE = 300;
    private static final int SNAPSHOTS = 600;

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "2, 0.01, 0", "3, 0, 0.05", "4, 0.02, 0.02"})
    void aWalkEndsWhereOneWithoutJumpsDoes(long seed, double shareOfBreaks, double shareOfOlderWriters) {
        Random random = new Random(seed);
        Lineage jumping = newTable();
        Lineage stepping = newTable();
        for (long id = 1; id <= SNAPSHOTS; id++) {
            Long parent = Math.max(1, id - 1 - random.nextInt(4));
            if (id == 1 || random.nextDouble() < shareOfBreaks) {
                // A new root, or a hole.
                parent = random.nextBoolean() ? null : Long.valueOf(-id - 1);
            }
            add(jumping, id, parent);
            add(stepping, id, parent);
            dropJump(stepping, id);
            if (random.nextDouble() < shareOfOlderWriters) {
                dropJump(jumping, id);
            }
        }

        Ancestry actual = jumping.ancestry();
        Ancestry expected = stepping.ancestry();
        for (long head = 1; head <= SNAPSHOTS; head++) {
            long other = random.nextLong(1, head + 1);
            Place place = expected.placeOf(other);
            assertThat(actual.backTo(head, other)).isEqualTo(expected.backTo(head, other));
            assertThat(actual.contains(head, place)).isEqualTo(expected.contains(head, place));
            assertThat(actual.missingAncestorOf(head)).isEqualTo(expected.missingAncestorOf(head));
            assertThat(actual.forkOf(requireNonNull(actual.pointOf(head))))
                    .isEqualTo(expected.forkOf(requireNonNull(expected.pointOf(head))));
        }
    }

    private static Lineage newTable() {
        return new Lineage(TABLE, new Overlay(new MemoryLedger(() -> 0).rows(), List.of()));
    }

    private static void add(Lineage table, long id, @Nullable Long parent) {
        SnapshotInfo snapshot =
                new SnapshotInfo(id, parent, id, 0, Map.of("operation", "append"), "s3://b/" + id, 0, null, null, null);
        table.add(snapshot, new Entry(Entry.firstOrdinalOf(id), id, snapshot.json()), 7, id, 0, 1, true, "writer");
    }

    private static void dropJump(Lineage table, long line) {
        byte[] key = RowKind.LINE.of(TABLE).number(line).pack();
        byte[] row = table.rows().get(key);
        if (row != null) {
            Unpacker in = new Unpacker(row);
            Packer out = new Packer().number(in.number()).fixed(in.fixed());
            table.rows().put(key, Place.read(in).write(out).pack());
        }
    }
}
