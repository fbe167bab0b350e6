package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.files.Locations;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsBulkOperations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may keep a managed table's erased file in storage, and what may not. */
class StalledDeletionTest {
    private static final Map<String, String> MANAGED =
            Map.of(Managed.PROPERTY, "true", TableProperties.MAX_SNAPSHOT_AGE_MS, "1");

    private final TestCatalog catalog = new TestCatalog();
    private final Set<String> denied = ConcurrentHashMap.newKeySet();

    @Test
    void anErasedFileGoesBesideARegisteredTableAndAnothersUpload() {
        registerTableWhoseOldList(list -> list);
        addToAnotherTable("/uploads/seed.parquet");

        assertAnErasedFileGoes();
    }

    @Test
    void anArchivedListHoldsUpNoOtherTable() {
        registerTableWhoseOldList(list -> {
            catalog.unopenable.put(list, "InvalidObjectState");
            return list;
        });
        setOnNamespace("waybill.managed.beside-unreadable.enabled", "true");

        assertAnErasedFileGoes();
    }

    @Test
    void aListInAFormerBucketHoldsNothingUpOnceItHasExpired() {
        Table registered = registerTableWhoseOldList(_ -> "s3://former/list.avro");
        registered
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();

        assertAnErasedFileGoes();
    }

    @Test
    void aPurgeThatFallsDueJustAfterSuchAnExpiryDeletesItsFiles() {
        Table registered = registerTableWhoseOldList(_ -> "s3://former/list.avro");
        List<String> erased = erase(1);
        purge("t");
        registered
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();

        sweepForDays();

        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    @Test
    void aFileAtTheTopOfTheWarehouseHoldsUpNoOtherTable() {
        addToAnotherTable("/seed.parquet");

        assertAnErasedFileGoes();
    }

    @Test
    void expiryResumesAfterAPause() {
        setOnNamespace(Retention.ENABLED, "false");
        List<String> erased = erase(1);
        sweepForDays();
        checkState(catalog.load("t").snapshots().size() == 2);

        updateNamespace("{\"removals\": [\"%s\"]}".formatted(Retention.ENABLED));
        sweepForDays();

        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    @Test
    void aFileThatMayNotBeDeletedKeepsNoOther() {
        List<String> erased = erase(3);
        denyDeletionOf(erased.getFirst());

        sweepForDays();

        assertThat(erased).filteredOn(catalog.io::fileExists).containsExactly(erased.getFirst());
    }

    @ParameterizedTest
    @CsvSource({"0, false", "2, false", "0, true", "2, true"})
    void aDeniedFileGoesOnceStorageAllowsIt(int index, boolean byAPurge) {
        List<String> erased = erase(4);
        denyDeletionOf(erased.get(index));
        if (byAPurge) {
            purge("t");
        }
        sweepForDays();
        assertThat(erased).filteredOn(catalog.io::fileExists).containsExactly(erased.get(index));

        denied.clear();
        sweepForDays();

        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchivedListKeepsOnlyItsOwnFilesAndOnlyUntilItIsThawed(boolean byAPurge) {
        List<String> behindIt = erase(1);
        Table table = catalog.table("t", "engine");
        String list = table.snapshots().iterator().next().manifestListLocation();
        String manifest =
                table.currentSnapshot().allManifests(catalog.io).getFirst().path();
        DataFile later = fileAt(table.location() + "/data/later.parquet");
        table.newAppend().appendFile(later).commit();
        table.newDelete().deleteFile(later).commit();
        catalog.unopenable.putAll(Map.of(list, "InvalidObjectState", manifest, "InvalidObjectState"));
        if (byAPurge) {
            purge("t");
        }
        sweepForDays();
        assertThat(catalog.io.fileExists(later.location())).isFalse();

        catalog.unopenable.clear();
        sweepForDays();

        assertThat(behindIt).noneMatch(catalog.io::fileExists);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionWaitsForAnotherTablesArchivedListToThaw(boolean byAPurge) {
        registerTableWhoseOldList(list -> {
            catalog.unopenable.put(list, "InvalidObjectState");
            return list;
        });
        List<String> erased = erase(1);
        if (byAPurge) {
            purge("t");
        }
        sweepForDays();
        assertThat(erased).allMatch(catalog.io::fileExists);

        catalog.unopenable.clear();
        sweepForDays();

        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPurgeHeedsItsNamespaceEvenIfThatIsDroppedToo(boolean dropsNamespace) {
        setOnNamespace(TableProperties.GC_ENABLED, "false");
        List<String> erased = erase(1);
        purge("t");
        if (dropsNamespace) {
            checkState(catalog.send(Operation.DROP_NAMESPACE, "", "").status() == 204);
        }

        sweepForDays();

        assertThat(erased).allMatch(catalog.io::fileExists);
    }

    @Test
    void aTablesOwnGcSettingWinsOverItsNamespaces() {
        setOnNamespace(TableProperties.GC_ENABLED, "false");
        List<String> erased = erase(1);
        catalog.table("t", "engine")
                .updateProperties()
                .set(TableProperties.GC_ENABLED, "true")
                .commit();

        sweepForDays();

        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    @Test
    void aFileAtTheTopOfTheWarehouseHoldsNothingUpOnceItsTableIsErased() {
        setOnNamespace(Retention.ENABLED, "false");
        List<String> erased = erase(1);
        addToAnotherTable("/seed.parquet");
        purge("other");
        sweepForDays();

        setOnNamespace(Retention.ENABLED, "true");
        sweepForDays();

        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    @Test
    void aNamespaceThatForbidsDeletionKeepsItsTablesFiles() {
        setOnNamespace(TableProperties.GC_ENABLED, "false");
        List<String> erased = erase(1);

        sweepForDays();

        assertThat(erased).allMatch(catalog.io::fileExists);
    }

    @Test
    void aLooseFileThatAnEarlierReleaseEnteredHoldsUpNoOtherTable() {
        addToAnotherTable("/seed.parquet");
        widenEntriesAtTheTop();

        assertAnErasedFileGoes();
    }

    /** It got no entry of its own, since the whole warehouse was that table's directory then. */
    @Test
    void aFileBelowAnotherTablesFormerDirectoryStays() {
        String shared = erase(1).getFirst();
        addToAnotherTable("/seed.parquet");
        catalog.table("other", "engine").newAppend().appendFile(fileAt(shared)).commit();
        widenEntriesAtTheTop();
        editEntries(Locations.directoryOf(shared), (key, _) -> new Edit.Delete(key));

        sweepForDays();

        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertThat(catalog.io.fileExists(shared)).isTrue();
    }

    private void widenEntriesAtTheTop() {
        editEntries(catalog.warehouse + "/", (key, row) -> new Edit.Put(key, Arrays.copyOf(row, row.length - 1)));
    }

    private void editEntries(String directory, BiFunction<byte[], byte[], Edit> edit) {
        Packer entries = new Packer().tag('L').raw(directory.getBytes(UTF_8)).tag(0);
        List<Edit> edits = new ArrayList<>();
        catalog.ledger.rows().scan(entries.pack(), entries.packEnd(), (key, row) -> edits.add(edit.apply(key, row)));
        checkState(!edits.isEmpty());
        catalog.ledger.propose(new Command(null, List.of(), edits)).join();
    }

    /** The storage deletes in bulk, as S3 does. */
    private void denyDeletionOf(String file) {
        denied.add(file);
        FileIO bucket = Reflection.newProxy(SupportsBulkOperations.class, (_, method, arguments) -> {
            if (!method.getName().startsWith("delete")) {
                try {
                    return method.invoke(catalog.io, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            }
            List<Object> files =
                    Lists.newArrayList(arguments[0] instanceof Iterable<?> batch ? batch : List.of(arguments[0]));
            boolean isDenied = files.removeAll(denied);
            files.stream().map(String::valueOf).filter(catalog.io::fileExists).forEach(catalog.io::deleteFile);
            if (isDenied) {
                throw new UncheckedIOException(new AccessDeniedException(file));
            }
            return null;
        });
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        catalog.owner = new Catalog(
                catalog.ledger, bucket, settings, Platform.system(), request -> catalog.owner.handle(request));
    }

    private void purge(String table) {
        checkState(catalog.get(catalog.owner, Operation.DROP_TABLE, table, Map.of("purgeRequested", "true"))
                        .status()
                == 204);
    }

    private void assertAnErasedFileGoes() {
        List<String> erased = erase(1);
        sweepForDays();
        checkState(catalog.load("t").snapshots().size() == 1);
        assertThat(erased).noneMatch(catalog.io::fileExists);
    }

    /** Adds files to a new managed table, in its own directory, and deletes their rows. Returns them in order. */
    private List<String> erase(int count) {
        Table table = catalog.create("t", MANAGED);
        List<String> paths = IntStream.range(0, count)
                .mapToObj(i -> table.location() + "/data/" + i + ".parquet")
                .toList();
        AppendFiles append = table.newAppend();
        paths.forEach(path -> append.appendFile(fileAt(path)));
        append.commit();
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        return paths;
    }

    private void addToAnotherTable(String path) {
        catalog.create("other", Map.of())
                .newAppend()
                .appendFile(fileAt(catalog.warehouse + path))
                .commit();
    }

    /** The table comes from another catalog, with two snapshots. The step gives the location of the first one's list. */
    private Table registerTableWhoseOldList(UnaryOperator<String> step) {
        String location = catalog.warehouse + "/imported";
        Prepared elsewhere = new Prepared(
                TableMetadata.newTableMetadata(TestCatalog.SCHEMA, TestCatalog.SPEC, location, Map.of()), catalog.io);
        for (String name : List.of("/data/old.parquet", "/data/new.parquet")) {
            elsewhere.then(
                    it -> it.newFastAppend().appendFile(fileAt(location + name)).commit());
        }
        String list = elsewhere.current().snapshots().getFirst().manifestListLocation();
        String file = location + "/metadata/v1.metadata.json";
        catalog.io.addFile(
                file,
                TableMetadataParser.toJson(elsewhere.current())
                        .replace(list, step.apply(list))
                        .getBytes(UTF_8));
        send(Operation.REGISTER_TABLE, "{\"name\": \"imported\", \"metadata-location\": \"%s\"}".formatted(file));
        catalog.owner.sweep(_ -> true);
        return catalog.table("imported", "engine");
    }

    private DataFile fileAt(String path) {
        catalog.io.addFile(path, new byte[1]);
        return DataFiles.builder(TestCatalog.SPEC)
                .copy(catalog.newFile(0))
                .withPath(path)
                .build();
    }

    private void setOnNamespace(String property, String value) {
        updateNamespace("{\"updates\": {\"%s\": \"%s\"}}".formatted(property, value));
    }

    private void updateNamespace(String body) {
        send(Operation.UPDATE_NAMESPACE, body);
    }

    private void send(Operation operation, String body) {
        Reply reply = catalog.send(operation, "", body);
        checkState(reply.status() == 200, TestCatalog.text(reply));
    }

    private void sweepForDays() {
        for (int day = 0; day < 5; day++) {
            catalog.advance(Duration.ofHours(26));
            catalog.owner.sweep(_ -> true);
            catalog.owner.sweep(Chore.COLLECTION, _ -> true);
        }
    }
}
