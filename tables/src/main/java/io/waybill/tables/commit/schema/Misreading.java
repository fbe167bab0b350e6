package io.waybill.tables.commit.schema;

import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import java.util.Optional;

/**
 * One way in which a definition may read some files otherwise than they were read before. Only the files can show whether
 * it does. Equal ones find the same in a manifest, so that no attempt of a commit repeats another's search.
 */
interface Misreading {
    /** Whether the manifest can hold such files. */
    default boolean concerns(Manifest manifest) {
        return manifest.isData();
    }

    /** How one of its live files would be misread and what to do about it, as the rest of "files in which ...". */
    Optional<String> findIn(Manifest manifest, Definition table, Warehouse warehouse);

    /** The same for files that the catalog cannot look at, since their list is encrypted. */
    default Optional<String> assumeOfEncrypted(Definition table) {
        return Optional.empty();
    }
}
