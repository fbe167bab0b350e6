package io.waybill.tables.commit.validation;

import io.waybill.tables.manifest.Manifest;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;

/**
 * Something that no other snapshot may have done to a file.
 *
 * @param harmless the operations of the snapshots that it does not apply to
 * @param isFinal whether Iceberg's validation would refuse the commit. Otherwise its retry would build another snapshot,
 *     and only what has landed since the writer built this one counts
 * @param complaint in Iceberg's words where it has some, since engines and their users search for those
 */
record Rule(
        Event event,
        Set<String> harmless,
        FileFilter rows,
        Predicate<ContentFile<?>> files,
        boolean isFinal,
        String complaint) {

    enum Event {
        DATA_ADDED,
        DATA_REMOVED,
        DELETES_ADDED
    }

    /** A compaction adds no rows and no deletes, though it adds files. */
    static Rule refusing(Event event, FileFilter rows, String complaint) {
        Set<String> harmless =
                event == Event.DATA_REMOVED ? Set.of(DataOperations.APPEND) : Set.of(DataOperations.REPLACE);
        return new Rule(event, harmless, rows, _ -> true, true, complaint);
    }

    static Rule outdating(Event event, FileFilter rows, String complaint) {
        return new Rule(event, Set.of(), rows, _ -> true, false, complaint);
    }

    Rule only(Predicate<ContentFile<?>> test) {
        return new Rule(event, harmless, rows, files.and(test), isFinal, complaint);
    }

    Rule exceptIn(String... operations) {
        return new Rule(event, Set.of(operations), rows, files, isFinal, complaint);
    }

    boolean mayConcern(Manifest manifest) {
        return manifest.isData() == (event != Event.DELETES_ADDED) && rows.mayBeIn(manifest);
    }

    boolean concerns(ContentFile<?> file) {
        return rows.mayBeIn(file) && files.test(file);
    }
}
