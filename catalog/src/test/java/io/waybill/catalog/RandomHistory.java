package io.waybill.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.waybill.catalog.simulation.Reachability;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;

/**
 * Has Iceberg's library write a seeded history to the table {@code t}: appends, overwrites, rewritten manifests, delete files,
 * Puffin files with several vectors, a branch, rollbacks, cherry-picks, and paths that go and come back.
 */
final class RandomHistory {
    private final Table table;
    private final TestCatalog catalog;
    private final int formatVersion;
    private final Random random;

    /** In the order of their making, since their names are not seeded. */
    private final List<DataFile> made = new ArrayList<>();

    private final List<DataFile> deleted = new ArrayList<>();
    private final Set<DataFile> neverAgain = new HashSet<>();
    private final Set<DataFile> withDeletes = new HashSet<>();

    RandomHistory(TestCatalog catalog, int formatVersion, Map<String, String> properties, Random random) {
        this.catalog = catalog;
        this.formatVersion = formatVersion;
        this.random = random;
        Map<String, String> all = new HashMap<>(properties);
        all.put(TableProperties.FORMAT_VERSION, "" + formatVersion);
        all.put(TableProperties.MANIFEST_MIN_MERGE_COUNT, "" + (2 + random.nextInt(6)));
        table = catalog.create("t", all);
        table.newAppend().appendFile(newFile()).appendFile(newFile()).commit();
    }

    void grow(int steps) {
        for (int step = 0; step < steps; step++) {
            table.refresh();
            Set<String> paths = new Reachability(catalog.io).of(catalog.load("t"), table.currentSnapshot());
            List<DataFile> live = new ArrayList<>(made);
            live.removeIf(file -> !paths.contains(file.location()));
            Collections.shuffle(live, random);
            switch (live.isEmpty() ? 0 : random.nextInt(11)) {
                case 0, 1 ->
                    table.newAppend()
                            .appendFile(newFile())
                            .appendFile(newFile())
                            .commit();
                case 2 -> catalog.append("t");
                case 3 -> {
                    neverAgain.add(live.getFirst());
                    // As Waybill's client sends it, since a stock one may not copy rows that equality deletes reach.
                    Prepared update = Prepared.of(
                            table,
                            it -> it.newOverwrite()
                                    .deleteFile(live.getFirst())
                                    .addFile(newFile())
                                    .commit());
                    TestCatalog.metadata(catalog.send(
                            Operation.COMMIT_TABLE, "t", update.request().toString()));
                }
                case 4 -> {
                    deleted.add(live.getFirst());
                    table.newDelete().deleteFile(live.getFirst()).commit();
                }
                case 5 ->
                    deleted.stream()
                            .filter(file -> !live.contains(file)
                                    && !neverAgain.contains(file)
                                    && catalog.files.contains(file.location()))
                            .findFirst()
                            .ifPresent(file ->
                                    table.newFastAppend().appendFile(file).commit());
                case 6 -> table.rewriteManifests().clusterBy(_ -> 0).commit();
                case 7 ->
                    table.newAppend().appendFile(newFile()).toBranch("side").commit();
                case 8 -> {
                    List<Snapshot> all = Lists.newArrayList(table.snapshots());
                    table.manageSnapshots()
                            .setCurrentSnapshot(
                                    all.get(random.nextInt(all.size())).snapshotId())
                            .commit();
                }
                case 9 -> stageAndPick();
                default -> deleteRows(live);
            }
        }
        table.refresh();
    }

    private void stageAndPick() {
        table.newAppend().appendFile(newFile()).stageOnly().commit();
        long staged = Iterables.getLast(table.snapshots()).snapshotId();
        table.newFastAppend().appendFile(newFile()).commit();
        table.manageSnapshots().cherrypick(staged).commit();
    }

    private void deleteRows(List<DataFile> live) {
        List<DataFile> targets = live.stream().limit(3).filter(withDeletes::add).toList();
        if (formatVersion == 1 || targets.isEmpty()) {
            return;
        }
        RowDelta delta =
                table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
        String puffin = catalog.touch();
        for (DataFile target : targets) {
            DeleteFile deletes = catalog.newDeletes(target, random.nextInt(4) == 0, formatVersion);
            delta.addDeletes(
                    deletes.format() != FileFormat.PUFFIN
                            ? deletes
                            : FileMetadata.deleteFileBuilder(TestCatalog.SPEC)
                                    .copy(deletes)
                                    .withPath(puffin)
                                    .withReferencedDataFile(target.location())
                                    .withContentOffset(4L + targets.indexOf(target))
                                    .withContentSizeInBytes(1)
                                    .build());
        }
        delta.commit();
    }

    private DataFile newFile() {
        made.add(catalog.newFile(random.nextInt(2)));
        return made.getLast();
    }
}
