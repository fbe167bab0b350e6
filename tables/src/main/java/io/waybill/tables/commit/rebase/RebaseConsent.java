package io.waybill.tables.commit.rebase;

import io.waybill.tables.state.Definition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * How far a standard commit's writer and its table's owner let it be rebased. With no word from either, that is as far as
 * the engine's own retry is known to leave the same rows, and no farther.
 *
 * @param header the writer's own word, if it gave one
 * @param principal the writer's name; empty on an open cluster
 * @param properties gives a table's own value of a property, or else the one that it inherits
 */
public record RebaseConsent(
        @Nullable Boolean header, String principal, BiFunction<Definition, String, @Nullable String> properties) {
    public static final String ENABLED = "waybill.rebase.enabled";

    /**
     * Lets appends pass each other though they do not show that they are blind. It is off by default, since two MERGEs of one
     * new key would both land. Turn it on where none is run. See journal/rebase-by-default.md.
     */
    public static final String NO_MERGES = "waybill.rebase.no-merges";

    /**
     * Lets a stock commit land as if it had come before the blind appends since its base. It is off by default, since a
     * retry might have refused or deleted their rows. Turn it on where ingest never writes rows that a statement beside it
     * must see. See journal/rebase-by-default.md.
     */
    public static final String OVER_APPENDS = "waybill.rebase.over-appends";

    public static final RebaseConsent WITHHELD = new RebaseConsent(false, "", (_, _) -> null);

    private static final List<String> ISOLATION_LEVELS = List.of(
            TableProperties.DELETE_ISOLATION_LEVEL,
            TableProperties.UPDATE_ISOLATION_LEVEL,
            TableProperties.MERGE_ISOLATION_LEVEL);

    /** What an owner can declare, so that more commits are rebased. */
    private enum Waiver {
        NO_MERGES,
        SNAPSHOT_ISOLATION,
        OVER_APPENDS
    }

    /** Whether the catalog may do anything in place of the writer's retry. */
    public boolean isGiven(Definition table) {
        if (header != null) {
            return header;
        }
        String enabled = properties.apply(table, ENABLED);
        return enabled == null || Boolean.parseBoolean(enabled);
    }

    /** @param kinds those of the commit's snapshots */
    public Reach reach(Definition table, Set<WriteKind> kinds) {
        return !kinds.isEmpty() && isGiven(table) ? reachWith(it -> holds(it, table), kinds) : Reach.NOTHING;
    }

    /** A sentence for a 409, which names each setting that would have given the commit this reach. Empty if none would. */
    public String advice(Definition table, Set<WriteKind> kinds, Reach needed) {
        if (Boolean.FALSE.equals(header)) {
            return "";
        }
        List<String> settings = new ArrayList<>(isGiven(table) ? List.of() : List.of(ENABLED + "=true"));
        if (!reachWith(it -> holds(it, table), kinds).includes(needed)) {
            List<String> choices = Stream.of(Waiver.values())
                    .filter(more -> reachWith(it -> it == more || holds(it, table), kinds)
                            .includes(needed))
                    .map(this::describe)
                    .toList();
            if (choices.isEmpty()) {
                return "";
            }
            settings.add(String.join(", or ", choices));
        }
        return ". Such a commit can pass those that overtook it with " + String.join(" and ", settings);
    }

    private static Reach reachWith(Predicate<Waiver> waived, Set<WriteKind> kinds) {
        Reach least = kinds.stream()
                .map(kind -> reachOf(kind, waived))
                .min(Comparator.naturalOrder())
                .orElse(Reach.NOTHING);
        // An upsert's equality deletes reach the rows that it passes, so it cannot land as if it had come before them.
        return least != Reach.ANYTHING && kinds.contains(WriteKind.STREAMED_UPSERT) ? Reach.NOTHING : least;
    }

    private static Reach reachOf(WriteKind kind, Predicate<Waiver> waived) {
        return switch (kind) {
            case BLIND_APPEND, STREAMED_UPSERT, COMPACTION -> Reach.ANYTHING;
            case COMPACTION_OF_DELETES -> Reach.APPENDS;
            case UNPROVEN_APPEND -> waived.test(Waiver.NO_MERGES) ? Reach.ANYTHING : reachOf(WriteKind.OPAQUE, waived);
            case ROW_LEVEL ->
                waived.test(Waiver.SNAPSHOT_ISOLATION) ? Reach.APPENDS : reachOf(WriteKind.OPAQUE, waived);
            case OPAQUE -> waived.test(Waiver.OVER_APPENDS) ? Reach.BLIND_APPENDS : Reach.NOTHING;
            case PINNED -> Reach.NOTHING;
        };
    }

    private boolean holds(Waiver waiver, Definition table) {
        return switch (waiver) {
            case NO_MERGES -> {
                String own = ownNoMerges(table);
                yield Boolean.TRUE.equals(header)
                        || Boolean.parseBoolean(own != null ? own : properties.apply(table, NO_MERGES));
            }
            // Engines read these from the table alone.
            case SNAPSHOT_ISOLATION ->
                ISOLATION_LEVELS.stream()
                        .map(table.metadata().properties()::get)
                        .allMatch("snapshot"::equalsIgnoreCase);
            case OVER_APPENDS -> Boolean.parseBoolean(properties.apply(table, OVER_APPENDS));
        };
    }

    private @Nullable String ownNoMerges(Definition table) {
        return principal.isEmpty() ? null : properties.apply(table, NO_MERGES + "." + principal);
    }

    private String describe(Waiver waiver) {
        return switch (waiver) {
            case NO_MERGES ->
                principal.isEmpty()
                        ? NO_MERGES + "=true (if nobody runs a MERGE or an upsert here)"
                        : NO_MERGES + "." + principal + "=true (if that principal runs no MERGE or upsert here)";
            case SNAPSHOT_ISOLATION ->
                String.join("=snapshot, ", ISOLATION_LEVELS) + "=snapshot (if two MERGEs may insert one key)";
            case OVER_APPENDS -> OVER_APPENDS + "=true (if it need not see rows that are appended while it runs)";
        };
    }
}
