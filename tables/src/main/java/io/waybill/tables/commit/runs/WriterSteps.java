package io.waybill.tables.commit.runs;

import com.google.common.base.Splitter;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a writer may say its run has, such as an append or the delete of certain rows. A snapshot does not
 * show them: the rerun of an overwrite removes other files than its first run did. Their hashes join the run's extras.
 */
final class WriterSteps {
    private static final String PROPERTY = "waybill.writer-steps";

    /** A run that states no steps, or whose record has lapsed, is taken for this. So an append needs no record. */
    private static final List<String> ONE_APPEND = List.of("append");

    private static final int MAX_STEPS = 64;
    private static final int MAX_PICKS = 16;

    private WriterSteps() {}

    static boolean areIn(Map<String, String> summary) {
        return summary.containsKey(PROPERTY) && !stepsIn(summary).isEmpty();
    }

    /** Whether {@link #wereMade} has steps to compare on both sides. */
    static boolean areInBoth(Map<String, String> repeat, Origin first) {
        return areIn(repeat) && first.extras().contains(hash(repeat, ""));
    }

    private static boolean needNoRecord(Map<String, String> summary) {
        return !areIn(summary) || stepsIn(summary).equals(ONE_APPEND);
    }

    /** A cherry-pick completes its source's run too, and does not copy that summary. */
    static Origin addedTo(Origin origin, Map<String, String> summary, Lineage table) {
        Stream<Long> hashes = Stream.iterate(summary, Objects::nonNull, pick -> sourceOf(pick, table))
                .limit(MAX_PICKS)
                .flatMap(WriterSteps::hashesIn);
        return new Origin(
                origin.branch(),
                Stream.concat(origin.extras().stream(), hashes).distinct().toList(),
                origin.runs());
    }

    private static @Nullable Map<String, String> sourceOf(Map<String, String> pick, Lineage table) {
        SnapshotInfo source = table.snapshot(Repeats.sourceIdIn(pick));
        return source == null ? null : source.summary();
    }

    private static Stream<Long> hashesIn(Map<String, String> summary) {
        return needNoRecord(summary)
                ? Stream.empty()
                : Stream.concat(Stream.of(""), stepsIn(summary).stream()).map(step -> hash(summary, step));
    }

    /** Whether the run's first landing had every step that its repeat states. */
    static boolean wereMade(Map<String, String> repeat, Origin first) {
        boolean recorded = first.extras().contains(hash(repeat, ""));
        return stepsIn(repeat).stream()
                .allMatch(step -> recorded ? first.extras().contains(hash(repeat, step)) : ONE_APPEND.contains(step));
    }

    /** Past the limit, the last stands for all the rest. */
    private static List<String> stepsIn(Map<String, String> summary) {
        return Splitter.on(',').omitEmptyStrings().limit(MAX_STEPS).splitToList(summary.getOrDefault(PROPERTY, ""));
    }

    /** With the writer's name and number, since a cherry-pick can complete other writers' runs besides its own. */
    private static long hash(Map<String, String> summary, String step) {
        return Snapshots.sourceOf(
                summary.get(WriterSequence.NAME) + "\n" + summary.get(WriterSequence.SEQUENCE) + "\n" + step);
    }
}
