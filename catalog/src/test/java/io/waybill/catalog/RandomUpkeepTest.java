package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.waybill.catalog.names.Managed;
import io.waybill.tables.state.ShownProperties;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PendingUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.RESTException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever mix of commits, moves and expiries two tables go through, they keep their rows and every file that they reach. */
class RandomUpkeepTest {
    private static final List<String> NAMES = List.of("a", "b");
    private static final String WINDOW = "waybill.history.window";
    private static final int STEPS = 100;
    private static long deletions;
    private static long expiriesBesideTheCatalogs;

    /** Far enough behind that Iceberg's clock, which dates snapshots, is never in the catalog's past. */
    private final TestCatalog catalog = new TestCatalog(Duration.ofDays(-2 * STEPS));

    private final List<DataFile> written = new ArrayList<>();
    private final Map<Long, List<DataFile>> filesBySnapshot = new HashMap<>();
    private final Map<String, List<DataFile>> filesByTable = new HashMap<>();
    private final List<String> story = new ArrayList<>();
    private SplittableRandom random;
    private String name;

    private record Step(String name, Consumer<Table> action) {}

    private final List<Step> steps = Lists.newArrayList(
            new Step("append", this::append),
            new Step("delete", this::delete),
            new Step("add again", table -> addExisting(table, "s3:")),
            new Step("wait", _ -> letTimePass()));

    /** A run takes only some. With all of them, a tag or a rollback would nearly always make an expiry careful. */
    private final List<Step> optionalSteps = List.of(
            new Step("respell", table -> addExisting(table, "s3a:")),
            new Step("roll back", this::rollBack),
            new Step("tag", this::toggleTag),
            new Step("expire", _ -> expire()),
            new Step("manage", table -> set(table, Managed.PROPERTY, random.nextInt(4) > 0)),
            new Step("window", this::changeWindow),
            new Step("register", _ -> registerAgain()),
            new Step("undrop", _ -> dropAndUndrop()));

    @AfterAll
    static void someRunsDeletedFilesAndSomeExpiredBesideTheCatalog() {
        assertThat(deletions).isPositive();
        assertThat(expiriesBesideTheCatalogs).isPositive();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("upkeep.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyFileThatATableReachesStays(int seed) {
        random = new SplittableRandom(seed);
        optionalSteps.stream().filter(_ -> random.nextBoolean()).forEach(steps::add);
        for (String each : NAMES) {
            name = each;
            filesByTable.put(name, List.of());
            append(catalog.create(
                    name,
                    PartitionSpec.unpartitioned(),
                    Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, "1", "waybill.history.window-ms", "0")));
        }
        for (int i = 0; i < STEPS; i++) {
            name = pick(NAMES);
            Step step = pick(steps);
            story.add(step.name() + " " + name);
            step.action().accept(load(name));
            NAMES.forEach(this::assertWhole);
        }
        deletions += written.stream().filter(file -> !exists(file)).count();
    }

    private void assertWhole(String name) {
        Table table = load(name);
        assertThat(filesBySnapshot.get(table.currentSnapshot().snapshotId()))
                .as("%s after %s", name, story)
                .isEqualTo(filesByTable.get(name));
        for (Snapshot snapshot : snapshotsOf(table)) {
            List<DataFile> files = filesBySnapshot.get(snapshot.snapshotId());
            assertThat(files).as("%s after %s", name, story).allMatch(this::exists, "exists");
            assertThat(snapshot.allManifests(catalog.io))
                    .flatMap(manifest ->
                            ImmutableList.copyOf(ManifestFiles.readPaths(manifest, catalog.io, table.specs())))
                    .containsExactlyInAnyOrderElementsOf(Lists.transform(files, DataFile::location));
        }
    }

    private void append(Table table) {
        written.add(Lake.file(table));
        add(table, written.getLast());
    }

    /** One of the table's own files, which the catalog may refuse. */
    private void addExisting(Table table, String scheme) {
        DataFile file = pick(written);
        if (!file.location().startsWith(table.location()) || !exists(file)) {
            return;
        }
        String location = file.location().replace("s3:", scheme);
        catalog.io.addFile(location, new byte[1]);
        try {
            add(
                    table,
                    DataFiles.builder(table.spec())
                            .copy(file)
                            .withPath(location)
                            .build());
        } catch (RESTException refusal) {
            story.add("refused");
        }
    }

    private void add(Table table, DataFile file) {
        commit(table, table.newAppend().appendFile(file), files -> files.add(file));
        assertThat(filesByTable.get(name))
                .as("after %s", story)
                .map(RandomUpkeepTest::objectOf)
                .doesNotHaveDuplicates();
    }

    private void delete(Table table) {
        if (!filesByTable.get(name).isEmpty()) {
            DataFile file = pick(filesByTable.get(name));
            commit(table, table.newDelete().deleteFile(file), files -> files.remove(file));
        }
    }

    private void commit(Table table, PendingUpdate<?> update, Consumer<List<DataFile>> effect) {
        update.commit();
        List<DataFile> files = new ArrayList<>(filesByTable.get(name));
        effect.accept(files);
        filesByTable.put(name, files);
        filesBySnapshot.put(table.currentSnapshot().snapshotId(), files);
    }

    private void rollBack(Table table) {
        long id = pick(snapshotsOf(table)).snapshotId();
        table.manageSnapshots().setCurrentSnapshot(id).commit();
        filesByTable.put(name, filesBySnapshot.get(id));
    }

    private void toggleTag(Table table) {
        if (table.refs().containsKey("kept")) {
            table.manageSnapshots().removeTag("kept").commit();
        } else {
            table.manageSnapshots()
                    .createTag("kept", pick(snapshotsOf(table)).snapshotId())
                    .commit();
        }
    }

    private void changeWindow(Table table) {
        if (random.nextInt(3) == 0) {
            set(table, WINDOW, 2);
        } else {
            table.updateProperties().remove(WINDOW).commit();
        }
    }

    /** By a client that heeds {@code gc.enabled=false} only while snapshots are hidden, so it expires managed tables too. */
    private void expire() {
        if (load(name).properties().containsKey(ShownProperties.PARTIAL)) {
            return;
        }
        catalog.clientsMissShownProperties = true;
        Table table = load(name);
        boolean isManaged = Boolean.parseBoolean(table.properties().get(Managed.PROPERTY));
        int before = snapshotsOf(table).size();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1 + random.nextInt(3))
                .deleteWith(location -> {
                    // A managed table's engines are not let delete.
                    if (!isManaged) {
                        catalog.io.deleteFile(objectOf(location));
                    }
                })
                .commit();
        catalog.clientsMissShownProperties = false;
        if (isManaged && snapshotsOf(table).size() < before) {
            expiriesBesideTheCatalogs++;
        }
    }

    private void registerAgain() {
        String file = TestCatalog.json(catalog.send(Operation.UNREGISTER_TABLE, name, ""))
                .required("metadata-location")
                .asText();
        letTimePass();
        TestCatalog.metadata(catalog.register(name, file));
    }

    private void dropAndUndrop() {
        assertThat(catalog.send(Operation.DROP_TABLE, name, "").status()).isEqualTo(204);
        catalog.advance(Duration.ofHours(2));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.send(Operation.UNDROP_TABLE, name, "").status()).isEqualTo(204);
    }

    private void letTimePass() {
        catalog.advance(Duration.ofHours(pick(List.of(2, 26))));
        catalog.owner.sweep(_ -> true);
    }

    private static void set(Table table, String property, Object value) {
        table.updateProperties().set(property, value.toString()).commit();
    }

    /** Without a window's placeholder, which has no list. */
    private List<Snapshot> snapshotsOf(Table table) {
        return Streams.stream(table.snapshots())
                .filter(snapshot -> snapshot.manifestListLocation().endsWith(".avro"))
                .toList();
    }

    private Table load(String name) {
        return catalog.table(name, "engine");
    }

    private boolean exists(DataFile file) {
        return catalog.io.fileExists(objectOf(file));
    }

    private static String objectOf(DataFile file) {
        return objectOf(file.location());
    }

    private static String objectOf(String location) {
        return location.replace("s3a:", "s3:");
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
