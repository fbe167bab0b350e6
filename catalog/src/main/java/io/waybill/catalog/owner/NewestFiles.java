package io.waybill.catalog.owner;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.collect.TreeMultimap;
import io.waybill.catalog.names.Copies;
import io.waybill.catalog.names.Uuids;
import io.waybill.ledger.Rows;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Arrival;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.MetadataJson;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.util.JsonUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata files with the highest number among those that a table's last file must outnumber. Commits that failed, or that a
 * restore undid, leave such files, and so does the history that was given up before its {@link Arrival}. Any other file may be
 * that of a table which lives on, here or in another catalog.
 */
record NewestFiles(long number, Set<String> locations) {
    /** Ten pages. In a bucket, numbered files come before lists and before the catalog's manifests. */
    private static final int MAX_LISTED = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(NewestFiles.class);

    static final NewestFiles NONE = new NewestFiles(0, Set.of());

    static NewestFiles of(long tableId, Definition table, Rows rows, Warehouse warehouse) {
        TreeMultimap<Long, String> all = TreeMultimap.create();
        TreeMultimap<Long, String> own = TreeMultimap.create();
        try {
            warehouse.list(table.metadataDirectory() + "/", MAX_LISTED, file -> {
                if (file.endsWith(".metadata.json")) {
                    all.put(MetadataFiles.numberOf(file), file);
                    if (MetadataFiles.isCatalogs(file, tableId)) {
                        own.put(MetadataFiles.numberOf(file), file);
                    }
                }
            });
        } catch (StorageException e) {
            // Nodes need not be allowed to list, and a register here still refuses the files that this misses.
            LOG.warn("Table {} leaves without a listing of its folder: {}", tableId, MetadataJson.quote(e.toString()));
        }
        Predicate<String> isGivenUp = givenUpFor(tableId, table.uuid(), rows, warehouse);
        NewestFiles highest = highestOf(all);
        return highest.locations.stream()
                        .allMatch(file -> own.containsEntry(highest.number, file) || isGivenUp.test(file))
                ? highest
                : highestOf(own);
    }

    /** Whether a tool that goes by numbers could take another file for the newest than this one. */
    boolean rival(String file) {
        return number >= MetadataFiles.numberOf(file)
                && !locations.stream().allMatch(other -> file.endsWith(other.substring(other.lastIndexOf('/'))));
    }

    private static NewestFiles highestOf(TreeMultimap<Long, String> files) {
        return files.isEmpty()
                ? NONE
                : new NewestFiles(
                        files.keySet().last(), files.get(files.keySet().last()));
    }

    private static Predicate<String> givenUpFor(long tableId, String uuid, Rows rows, Warehouse warehouse) {
        return file -> !Copies.cameBesideOriginal(rows, tableId)
                && Uuids.liveTables(rows, uuid).stream().allMatch(id -> id == tableId)
                && Arrival.supersedesUntil(rows, tableId).stream()
                        .anyMatch(millis -> isUnchangedSince(millis, uuid, file, warehouse));
    }

    /** By what the file says, since a source that is Waybill writes its last one after the cut-over. */
    private static boolean isUnchangedSince(long millis, String uuid, String file, Warehouse warehouse) {
        try (InputStream stored = warehouse.open(file);
                JsonParser json = JsonUtil.mapper().createParser(MetadataFiles.open(stored))) {
            String itsUuid = null;
            Long updatedAt = null;
            json.nextToken();
            while ((itsUuid == null || updatedAt == null) && json.nextValue() != null) {
                if ("table-uuid".equals(json.currentName())) {
                    itsUuid = json.getValueAsString();
                } else if ("last-updated-ms".equals(json.currentName())) {
                    updatedAt = json.getLongValue();
                }
                json.skipChildren();
            }
            return uuid.equalsIgnoreCase(itsUuid) && updatedAt != null && updatedAt <= millis;
        } catch (IOException | StorageException | Refusal e) {
            LOG.warn("A table leaves below a file that cannot be read: {}", MetadataJson.quote(file + ": " + e));
            return false;
        }
    }
}
