package io.waybill.catalog.owner;

import com.google.common.collect.TreeMultimap;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.MetadataJson;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names with the highest number among the metadata files that the catalog has written for a table. Commits
 * that failed, or that a restore undid, leave files too, and a table's last file must outnumber them.
 */
record NewestFiles(long number, Set<String> names) {
    /** Ten pages. In a bucket, numbered files come before lists and before the catalog's manifests. */
    private static final int MAX_LISTED = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(NewestFiles.class);

    static final NewestFiles NONE = new NewestFiles(0, Set.of());

    static NewestFiles of(long tableId, Definition table, Warehouse warehouse) {
        TreeMultimap<Long, String> found = TreeMultimap.create();
        try {
            warehouse.list(table.metadataDirectory() + "/", MAX_LISTED, file -> {
                if (file.endsWith(".metadata.json") && MetadataFiles.isCatalogs(file, tableId)) {
                    found.put(MetadataFiles.numberOf(file), file.substring(file.lastIndexOf('/')));
                }
            });
        } catch (StorageException e) {
            // Nodes need not be allowed to list, and a register here still refuses the files that this misses.
            LOG.warn("Table {} leaves without a listing of its folder: {}", tableId, MetadataJson.quote(e.toString()));
        }
        return found.isEmpty()
                ? NONE
                : new NewestFiles(
                        found.keySet().last(), found.get(found.keySet().last()));
    }

    /** Whether a tool that goes by numbers could take another file for the newest than this one. */
    boolean rival(String file) {
        return number >= MetadataFiles.numberOf(file) && !names.stream().allMatch(file::endsWith);
    }
}
