package io.waybill.tables.commit.register;

import io.waybill.tables.cleanup.FootprintScan;
import io.waybill.tables.cleanup.HistoryWalk;
import io.waybill.tables.cleanup.UnfinishedDeletions;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Territory;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where all the snapshots of a table that is being registered have their files. */
final class ImportedHistory {
    private static final int MAX_DIRECTORIES = 10_000;
    /** Each takes two requests to storage, so a longer history would outlast a load balancer's patience. */
    private static final int MAX_SNAPSHOTS = 1000;

    private final Territory territory;
    private final UnfinishedDeletions doomed;
    /** A file of the catalog's from each directory that has one, and any other from each that is outside the territory or respelled. */
    private final Map<String, String> samples = new TreeMap<>();

    private final boolean isTooLong;
    private final HistoryWalk walk;
    private volatile @Nullable String doomedFile;

    /** @param snapshots oldest first */
    ImportedHistory(
            List<SnapshotInfo> snapshots, Territory territory, UnfinishedDeletions doomed, Warehouse warehouse) {
        this.territory = territory;
        this.doomed = doomed;
        this.isTooLong = snapshots.size() > MAX_SNAPSHOTS;
        this.walk = HistoryWalk.readSome(
                isTooLong ? Stream.empty() : snapshots.stream(),
                warehouse,
                (file, isLive) ->
                        Stream.of(file, warehouse.withoutLinks(file)).distinct().forEach(name -> note(name, isLive)));
        if (doomedFile != null) {
            doomed.refuse(doomedFile);
        }
    }

    /** If there was too much, or storage failed, the table may name any file until it has been read in the background. */
    void enter(Draft draft) {
        for (String file : samples.values()) {
            FootprintScan.enter(draft.lineage().rows(), draft.tableId(), draft.definition(), file);
            draft.restOn(Locations.directoryOf(file));
        }
        if (isTooLong || walk.hasSkippedAny() || samples.size() > MAX_DIRECTORIES) {
            Footprint.addUnknown(draft.lineage().rows(), draft.tableId());
        }
        if (walk.metUnreadable()) {
            Footprint.addUnreadable(draft.lineage().rows(), draft.tableId());
        }
    }

    private void note(String file, boolean isLive) {
        if (isLive && doomed.contains(file)) {
            doomedFile = file;
        }
        boolean isCatalogs = Manifests.isCatalogs(file);
        if (isCatalogs || !territory.contains(file) || !territory.isUsualSpelling(file)) {
            keep(isCatalogs + Locations.directoryOf(file), file);
        }
    }

    private synchronized void keep(String place, String file) {
        if (samples.size() <= MAX_DIRECTORIES) {
            samples.putIfAbsent(place, file);
        }
    }
}
