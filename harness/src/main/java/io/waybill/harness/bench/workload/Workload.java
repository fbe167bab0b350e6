package io.waybill.harness.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A load on a catalog. docs/reference/workloads.md describes each field. */
public record Workload(
        long seed,
        double durationSeconds,
        double warmupSeconds,
        BlobLatency blobLatency,
        long existingKeys,
        List<TableSet> sets,
        List<Group> groups,
        List<Fault> faults) {

    public record BlobLatency(double medianMillis, double p99Millis) {
        public static final BlobLatency NONE = new BlobLatency(0, 0);
    }

    public record Range(int min, int max) {}

    public record TableSet(
            String name, int count, Range columns, Range snapshots, int format, boolean nested, int namespaces) {}

    public record Fault(double atSeconds, double forSeconds, Action action, Target target) {
        public enum Action {
            KILL,
            PAUSE,
            PARTITION,
            WIPE,
            STUTTER,
            STARVE,
            SLOW_STORAGE,
            SLOW_DISK,
            STOP,
            /** It is stopped and taken out of the cluster, and then added again with an empty disk. */
            REMOVE;

            /** Whether its victim goes on serving. */
            public boolean onlySlows() {
                return this == STUTTER || this == STARVE || this == SLOW_STORAGE || this == SLOW_DISK;
            }
        }

        public enum Target {
            LEADER,
            FOLLOWER,
            NON_VOTER,
            LEADER_ZONE,
            FOLLOWER_ZONE;

            /** Whether it is every node in a zone. */
            public boolean isZone() {
                return this == LEADER_ZONE || this == FOLLOWER_ZONE;
            }
        }
    }

    /** Multiplies tables, workers and rates, and below 1 the keys too. */
    public Workload scaled(double factor) {
        return new Workload(
                seed,
                durationSeconds,
                warmupSeconds,
                blobLatency,
                Math.round(existingKeys * Math.min(1, factor)),
                sets.stream()
                        .map(set -> new TableSet(
                                set.name(),
                                scaled(set.count(), factor),
                                set.columns(),
                                set.snapshots(),
                                set.format(),
                                set.nested(),
                                set.namespaces()))
                        .toList(),
                groups.stream().map(group -> group.scaled(factor)).toList(),
                faults);
    }

    /** This workload with more sets and groups. */
    public Workload plus(List<TableSet> moreSets, List<Group> moreGroups) {
        return new Workload(
                seed,
                durationSeconds,
                warmupSeconds,
                blobLatency,
                existingKeys,
                Stream.concat(sets.stream(), moreSets.stream()).toList(),
                Stream.concat(groups.stream(), moreGroups.stream()).toList(),
                faults);
    }

    public List<String> principals() {
        return groups.stream()
                .map(group -> group.habits().principal())
                .filter(name -> !name.isEmpty())
                .distinct()
                .toList();
    }

    public long tableCount() {
        return sets.stream().mapToLong(TableSet::count).sum();
    }

    public long workerCount() {
        return groups.stream().mapToLong(Group::count).sum();
    }

    public double peakRate() {
        return groups.stream().mapToDouble(Group::peakRate).sum();
    }

    /** A constant as files and reports spell it. */
    public static String spell(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    static int scaled(int count, double factor) {
        return Math.clamp(Math.round(count * factor), 1, Integer.MAX_VALUE);
    }
}
