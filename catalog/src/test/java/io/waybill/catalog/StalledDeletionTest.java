package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.tables.cleanup.Retention;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** What may keep a managed table's erased file in storage, and what may not. */
class StalledDeletionTest {
    private static final Map<String, String> MANAGED =
            Map.of(Managed.PROPERTY, "true", TableProperties.MAX_SNAPSHOT_AGE_MS, "1");

    private final TestCatalog catalog = new TestCatalog();

    @Test
    void anErasedFileGoesBesideARegisteredTableAndAnothersUpload() {
        registerTableWhoseOldList(list -> list);
        addToAnotherTable("/uploads/seed.parquet");

        assertAnErasedFileGoes();
    }

    @Test
    @ExpectedToFail(
            value = "The survey of a registered table ends at an archived list, and every deletion waits for it",
            withExceptions = AssertionError.class)
    void anArchivedListHoldsUpNoOtherTable() {
        registerTableWhoseOldList(list -> {
            catalog.unopenable.put(list, "InvalidObjectState");
            return list;
        });
        setOnNamespace("waybill.managed.beside-unreadable.enabled", "true");

        assertAnErasedFileGoes();
    }

    @Test
    @ExpectedToFail(
            value = "Only a table's erasure takes back the note that it is unreadable",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "The directory of a loose file counts as its table's, with all that lies below it",
            withExceptions = AssertionError.class)
    void aFileAtTheTopOfTheWarehouseHoldsUpNoOtherTable() {
        addToAnotherTable("/seed.parquet");

        assertAnErasedFileGoes();
    }

    @Test
    @ExpectedToFail(
            value = "During the pause the janitor forgets that the table has changed",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "Each look begins with the same file, and ends when its deletion is denied",
            withExceptions = AssertionError.class)
    void aFileThatMayNotBeDeletedKeepsNoOther() {
        List<String> erased = erase(3);
        // It deletes in bulk, as S3 does.
        FileIO bucket = Reflection.newProxy(SupportsBulkOperations.class, (_, method, arguments) -> {
            if (!method.getName().startsWith("delete")) {
                return method.invoke(catalog.io, arguments);
            }
            List<Object> files =
                    Lists.newArrayList(arguments[0] instanceof Iterable<?> batch ? batch : List.of(arguments[0]));
            boolean isDenied = files.remove(erased.getFirst());
            files.stream().map(String::valueOf).filter(catalog.io::fileExists).forEach(catalog.io::deleteFile);
            if (isDenied) {
                throw new UncheckedIOException(new AccessDeniedException(erased.getFirst()));
            }
            return null;
        });
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        catalog.owner = new Catalog(
                catalog.ledger, bucket, settings, Platform.system(), request -> catalog.owner.handle(request));

        sweepForDays();

        assertThat(erased).filteredOn(catalog.io::fileExists).containsExactly(erased.getFirst());
    }

    @Test
    @ExpectedToFail(
            value = "The collector inherits waybill.managed, but not gc.enabled",
            withExceptions = AssertionError.class)
    void aNamespaceThatForbidsDeletionKeepsItsTablesFiles() {
        setOnNamespace(TableProperties.GC_ENABLED, "false");
        List<String> erased = erase(1);

        sweepForDays();

        assertThat(erased).allMatch(catalog.io::fileExists);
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
