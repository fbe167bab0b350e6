package io.waybill.tables.commit.rebase;

import com.google.common.collect.Comparators;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * How far a standard commit's writer and its table's owner let it be rebased. With no word from either, that is as far as
 * the engine's own retry is known to leave the same rows, and no farther.
 *
 * @param header the writer's own word, if it gave one
 * @param principal the writer's name; empty on an open cluster
 * @param properties gives the value of a property that is in force for a table
 */
public record RebaseConsent(
        @Nullable Boolean header, String principal, BiFunction<Definition, String, @Nullable String> properties) {
    public static final String ENABLED = "waybill.rebase.enabled";

    /**
     * Lets Spark's and Trino's INSERTs pass each other though they do not show that they are blind. It is off by default, since
     * two MERGEs of one new key would both land. Turn it on where none is run. See journal/rebase-by-default.md.
     */
    public static final String NO_MERGES = "waybill.rebase.no-merges";

    /**
     * Extends {@link #NO_MERGES} to the appends of PyIceberg and any other writer. It is off by default, since two of their
     * overwrites of a day without rows would both land. Turn it on where they run none. See journal/consent-to-rebase.md.
     */
    public static final String NO_OVERWRITES = "waybill.rebase.no-overwrites";

    /**
     * Lets a stock commit land as if it had come before the blind appends since its base. It is off by default, since a
     * retry might have refused or deleted their rows. Turn it on where ingest never writes rows that a statement beside it
     * must see. See journal/rebase-by-default.md.
     */
    public static final String OVER_APPENDS = "waybill.rebase.over-appends";

    /**
     * The catalog puts this in place of a {@link #NO_MERGES} that a MERGE has disproved. Every release reads it as false. See
     * journal/bugs/no-merges-is-not-enforced.md.
     */
    public static final String WITHDRAWN = "withdrawn";

    public static final RebaseConsent WITHHELD = new RebaseConsent(false, "", (_, _) -> null);

    public static final List<String> ISOLATION_LEVELS = List.of(
            TableProperties.DELETE_ISOLATION_LEVEL,
            TableProperties.UPDATE_ISOLATION_LEVEL,
            TableProperties.MERGE_ISOLATION_LEVEL);

    /** What an owner can declare, so that more commits are rebased. */
    private enum Waiver {
        NO_MERGES,
        NO_OVERWRITES,
        SNAPSHOT_ISOLATION,
        OVER_APPENDS
    }

    /** The sets of waivers that each give some kind of commit more reach. */
    private static final List<List<Waiver>> REMEDIES = List.of(
            List.of(Waiver.NO_MERGES, Waiver.NO_OVERWRITES),
            List.of(Waiver.SNAPSHOT_ISOLATION),
            List.of(Waiver.OVER_APPENDS));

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

    /**
     * What a landing snapshot does to the owner's word on its writer. That writer's next MERGE may match no row, and would
     * then pass for an INSERT. A writer that keeps its own commits strict does not rest on that word, and cannot break it.
     */
    public List<MetadataUpdate> withdrawalAfter(SnapshotInfo snapshot, Definition table) {
        if (Boolean.FALSE.equals(header) || !WriteKind.isMerge(snapshot)) {
            return List.of();
        }
        String own = NO_MERGES + "." + principal;
        String word = principal.isEmpty() || properties.apply(table, own) == null ? NO_MERGES : own;
        return Boolean.parseBoolean(properties.apply(table, word))
                ? List.of(new MetadataUpdate.SetProperties(Map.of(word, WITHDRAWN)))
                : List.of();
    }

    public static boolean isWithdrawal(String property, String value) {
        return property.startsWith(NO_MERGES) && value.equals(WITHDRAWN);
    }

    /** A sentence for a 409, which names each setting that would have given the commit this reach. Empty if none would. */
    public String advice(Definition table, Set<WriteKind> kinds, Reach needed) {
        if (Boolean.FALSE.equals(header)) {
            return "";
        }
        List<String> settings = new ArrayList<>(isGiven(table) ? List.of() : List.of(ENABLED + "=true"));
        Predicate<Predicate<Waiver>> suffices =
                more -> reachWith(more.or(it -> holds(it, table)), kinds).includes(needed);
        if (!suffices.test(_ -> false)) {
            List<String> choices = REMEDIES.stream()
                    .filter(remedy -> suffices.test(remedy::contains))
                    .map(remedy -> remedy.stream()
                            .filter(part -> !suffices.test(it -> it != part && remedy.contains(it)))
                            .map(part -> describe(part, table))
                            .collect(Collectors.joining(" together with ")))
                    .toList();
            if (choices.isEmpty()) {
                return "";
            }
            settings.add(String.join(", or ", choices));
        }
        return ". Such a commit can pass those that overtook it with " + String.join(" and ", settings);
    }

    private static Reach reachWith(Predicate<Waiver> waived, Set<WriteKind> kinds) {
        Reach least = kinds.isEmpty() ? Reach.NOTHING : Reach.ANYTHING;
        for (WriteKind kind : kinds) {
            least = Comparators.min(least, reachOf(kind, waived));
        }
        // An upsert's equality deletes reach the rows that it passes, so it cannot land as if it had come before them.
        return least != Reach.ANYTHING && kinds.contains(WriteKind.STREAMED_UPSERT) ? Reach.NOTHING : least;
    }

    private static Reach reachOf(WriteKind kind, Predicate<Waiver> waived) {
        return switch (kind) {
            case BLIND_APPEND, STREAMED_UPSERT, COMPACTION -> Reach.ANYTHING;
            case COMPACTION_OF_DELETES -> Reach.APPENDS;
            // If it is a MERGE, its retry at snapshot isolation looks only for deletes, since it names no file.
            case INSERT_OR_MERGE ->
                waived.test(Waiver.NO_MERGES)
                        ? Reach.ANYTHING
                        : waived.test(Waiver.SNAPSHOT_ISOLATION)
                                ? Reach.APPENDS_AND_COMPACTIONS
                                : reachOf(WriteKind.OPAQUE, waived);
            // The levels bind only the engines that read them.
            case UNPROVEN_APPEND ->
                waived.test(Waiver.NO_OVERWRITES) && waived.test(Waiver.NO_MERGES)
                        ? Reach.ANYTHING
                        : reachOf(WriteKind.OPAQUE, waived);
            case ROW_LEVEL ->
                waived.test(Waiver.SNAPSHOT_ISOLATION) ? Reach.APPENDS : reachOf(WriteKind.OPAQUE, waived);
            case OPAQUE -> waived.test(Waiver.OVER_APPENDS) ? Reach.BLIND_APPENDS : Reach.NOTHING;
            case PINNED -> Reach.NOTHING;
        };
    }

    private boolean holds(Waiver waiver, Definition table) {
        return switch (waiver) {
            case NO_MERGES -> isDeclared(NO_MERGES, table);
            case NO_OVERWRITES -> isDeclared(NO_OVERWRITES, table);
            // Engines are shown the levels that a table inherits.
            case SNAPSHOT_ISOLATION ->
                ISOLATION_LEVELS.stream()
                        .map(level -> properties.apply(table, level))
                        .allMatch("snapshot"::equalsIgnoreCase);
            case OVER_APPENDS -> Boolean.parseBoolean(properties.apply(table, OVER_APPENDS));
        };
    }

    /** A writer's word on its own request comes first, and then the owner's word on that writer. */
    private boolean isDeclared(String property, Definition table) {
        String own = principal.isEmpty() ? null : properties.apply(table, property + "." + principal);
        return Boolean.TRUE.equals(header)
                || Boolean.parseBoolean(own != null ? own : properties.apply(table, property));
    }

    /** A level that is set wins over the profile. */
    private boolean profileWouldHelp(Definition table) {
        return ISOLATION_LEVELS.stream()
                .map(level -> properties.apply(table, level))
                .allMatch(level -> level == null || level.equalsIgnoreCase("snapshot"));
    }

    private String describe(String property, String statements) {
        return principal.isEmpty()
                ? "%s=true (if nobody runs %s here)".formatted(property, statements)
                : "%s.%s=true (if that principal never runs %s here)".formatted(property, principal, statements);
    }

    private String describe(Waiver waiver, Definition table) {
        return switch (waiver) {
            case NO_MERGES -> describe(NO_MERGES, "a MERGE or an upsert");
            case NO_OVERWRITES -> describe(NO_OVERWRITES, "an overwrite through a library");
            case SNAPSHOT_ISOLATION ->
                (profileWouldHelp(table) ? Profile.PROPERTY + "=" + Profile.STREAMING + ", or just " : "")
                        + String.join("=snapshot, ", ISOLATION_LEVELS) + "=snapshot (if two MERGEs may insert one key)";
            case OVER_APPENDS -> OVER_APPENDS + "=true (if it need not see rows that are appended while it runs)";
        };
    }
}
