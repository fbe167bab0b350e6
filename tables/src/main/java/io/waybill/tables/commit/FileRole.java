package io.waybill.tables.commit;

import com.google.common.base.Ascii;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Definition;
import java.util.stream.Stream;

/**
 * What a file is to its table, as its location shows by the way in which engines name their files. An appender may use a
 * location only in that role. An engine's expiry looks for live files within each role alone, so it would delete a live data
 * file that an expired snapshot named as its statistics, or a live manifest that one named as data.
 */
public enum FileRole {
    DATA,
    /** A manifest, a manifest list or a metadata file. */
    METADATA,
    STATISTICS;

    /** Refuses an appender's use of the location in this role, unless that is its own. */
    public void require(String location, Definition table) {
        FileRole own = of(Locations.canonical(location), table);
        if (own != this) {
            throw AppendOnly.refusal("uses %s as %s, though its name and directory are those of %s"
                    .formatted(location, Ascii.toLowerCase(name()), Ascii.toLowerCase(own.name())));
        }
    }

    private static FileRole of(String location, Definition table) {
        String directory = Locations.directoryOf(location);
        String name = location.substring(directory.length());
        // A writer may ignore write.metadata.path, and the table may have had files before that was set.
        boolean amongMetadata = Stream.of(
                        table.metadataDirectory(), table.metadata().location() + "/metadata")
                .anyMatch(it -> directory.equals(Locations.canonical(it + "/")));
        if (name.endsWith(".stats")
                || (amongMetadata && (name.startsWith("partition-stats-") || name.endsWith(".puffin")))) {
            return STATISTICS;
        }
        return amongMetadata && !name.endsWith(".parquet") && !name.endsWith(".orc") ? METADATA : DATA;
    }
}
