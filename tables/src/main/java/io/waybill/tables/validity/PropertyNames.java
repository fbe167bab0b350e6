package io.waybill.tables.validity;

import static java.util.Comparator.comparingInt;

import com.google.common.base.Ascii;
import io.waybill.tables.Refusal;
import java.util.List;
import java.util.stream.Stream;

/** The {@code waybill.*} properties of tables and namespaces. A misspelt one would leave its owner believing that it is in force. */
final class PropertyNames {
    private static final String PREFIX = "waybill.";
    private static final int LONGEST_COMPARED = 100;

    private static final List<String> SETTINGS = named(
            "compaction.delete-files-left",
            "compaction.small-files-left",
            "expire.enabled",
            "full-metadata-log.enabled",
            "history.window",
            "history.window-ms",
            "locked-properties",
            "managed",
            "managed.beside-unreadable.enabled",
            "managed.grace-ms",
            "managed.orphan-age-ms",
            "profile",
            "rebase.enabled",
            "rebase.no-merges",
            "rebase.no-overwrites",
            "rebase.over-appends",
            "remap.enabled",
            "repartition.enabled",
            "shared-location.enabled",
            "unchecked-snapshots.enabled",
            "upkeep",
            "upkeep.yield-ms");

    /** Each goes on with the name of a principal, or of a client setting. */
    private static final List<String> FAMILIES = named("rebase.no-merges.", "rebase.no-overwrites.", "unchecked.");

    /** What marks shown properties, and the Java client's settings, which Flink's connector stores in a table that it creates. */
    private static final List<String> TOLERATED = named(
            "shown",
            "history.own-gc",
            "history.partial",
            "cache-bytes",
            "commit-deadline-ms",
            "read-deadline-ms",
            "timeout-ms",
            "zone");

    private PropertyNames() {}

    static void requireKnown(String name) {
        if (Ascii.toLowerCase(name).startsWith(PREFIX)
                && !SETTINGS.contains(name)
                && !TOLERATED.contains(name)
                && FAMILIES.stream().noneMatch(name::startsWith)) {
            String spelling = Ascii.truncate(name, LONGEST_COMPARED, "...");
            String nearest = SETTINGS.stream()
                    .min(comparingInt(known -> Spelling.edits(known, spelling)))
                    .orElseThrow();
            throw Refusal.badRequest("Waybill has no property %s. Did you mean %s?".formatted(spelling, nearest));
        }
    }

    private static List<String> named(String... ends) {
        return Stream.of(ends).map(PREFIX::concat).toList();
    }
}
