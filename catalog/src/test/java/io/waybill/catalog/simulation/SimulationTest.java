package io.waybill.catalog.simulation;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.waybill.catalog.simulation.World.Theme;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** See docs/internals/simulation.md for running more seeds, and for replaying one. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.from", 1);
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 100);
    private static final ImmutableSet<Theme> FOCUS = Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(System.getProperty("simulation.focus", ""))
            .map(Theme::valueOf)
            .collect(toImmutableSet());

    @Test
    void everyPromiseHolds() {
        Multiset<String> coverage = TreeMultiset.create();
        Map<Long, String> failures = new TreeMap<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            try {
                coverage.addAll(Simulation.run(seed, FOCUS).coverage());
            } catch (AssertionError e) {
                failures.put(seed, Ascii.truncate(e.toString(), 300, "..."));
                System.out.println("Seed " + seed + ": " + Throwables.getStackTraceAsString(e));
            }
        }
        System.out.printf("%d seeds from %d: %s%n", SEEDS, FIRST_SEED, coverage);
        assertThat(failures).isEmpty();
        if (SEEDS >= 100 && FOCUS.isEmpty()) {
            assertThat(coverage.elementSet())
                    .contains(
                            "rebased append",
                            "rebased replace",
                            "landed COMMIT_TRANSACTION",
                            "landed APPEND_TRANSACTION",
                            "landed RENAME_TABLE",
                            "retention kept",
                            "rerun done by APPEND",
                            "rerun done by COMMIT_TABLE",
                            "rerun landed")
                    .contains("added EQUALITY_DELETES", "added POSITION_DELETES", "staged", "picked", "picked a run")
                    .contains(
                            "landed UNREGISTER_TABLE", "registered a copy", "restore", "takeover", "sound work landed")
                    .contains(
                            "missing file in APPEND",
                            "missing file in APPEND_TRANSACTION",
                            "missing file in COMMIT_TABLE",
                            "missing file in COMMIT_TRANSACTION")
                    .contains("load tried on a loop", "load left its loop")
                    .contains("dry run exact", "file collected under faults", "collected to the last file")
                    .contains("snapshots expired", "catalog's file deleted", "retry within a day", "retry after a day");
        }
    }

    @Test
    void everyPromiseHoldsOnTablesWithWindows() {
        assertAll(LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 5))
                .mapToObj(seed -> () -> assertThatCode(() -> Simulation.runWithWindows(seed))
                        .as("seed " + seed)
                        .doesNotThrowAnyException()));
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 6; seed++) {
            assertThat(Simulation.run(seed, identity())).isEqualTo(Simulation.run(seed, identity()));
        }
        assertThat(Simulation.run(1, identity()).trace())
                .isNotEqualTo(Simulation.run(2, identity()).trace());
    }
}
