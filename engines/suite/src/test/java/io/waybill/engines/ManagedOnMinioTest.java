package io.waybill.engines;

import static io.waybill.engines.DelegationScenario.SCHEMA;
import static io.waybill.engines.DelegationScenario.assertDenied;
import static io.waybill.engines.DelegationScenario.fileIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.reflect.Reflection;
import io.waybill.blob.BlobService;
import io.waybill.cli.Await;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On a store that checks keys, only the catalog deletes a managed table's files, so no bug of a client's can. */
class ManagedOnMinioTest {
    /** Where the catalog expires a table, the library begins no expiry at all. */
    private static final Map<String, String> LEFT_TO_ENGINES = Map.of("waybill.expire.enabled", "false");

    private static KeylessSite site;
    private static String credential;
    private static final RESTCatalog stock = new RESTCatalog();
    private static final S3FileIO storage = new S3FileIO();

    /** Each runs steps in which Iceberg's library deletes a live file, and returns that file. */
    enum Bug implements Function<Table, String> {
        EXPIRY_IN_A_TRANSACTION_THAT_FAILS {
            @Override
            public String apply(Table table) {
                DataFile live = append(table);
                String list = table.currentSnapshot().manifestListLocation();
                Transaction transaction = table.newTransaction();
                transaction
                        .updateSchema()
                        .addColumn("ours", Types.StringType.get())
                        .commit();
                transaction.newDelete().deleteFile(live).commit();
                transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
                table.updateSchema().addColumn("theirs", Types.StringType.get()).commit();
                assertThatThrownBy(transaction::commitTransaction).isInstanceOf(CommitFailedException.class);
                return list;
            }
        },
        EXPIRY_IN_A_TRANSACTION_BESIDE_A_SHARED_PUFFIN_FILE {
            @Override
            public String apply(Table table) {
                String shared = replaceOneOfTwoVectors(table);
                Transaction transaction = table.newTransaction();
                transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
                transaction.commitTransaction();
                return shared;
            }
        },
        CLEAN_UP_AFTER_A_COMMIT_THAT_HAS_LANDED {
            @Override
            public String apply(Table table) {
                String live = append(table).location();
                CatalogUtil.deleteFiles(table.io(), List.of(live), "data");
                return live;
            }
        }
    }

    @BeforeAll
    static void start() throws IOException {
        site = KeylessSite.start("sts");
        credential = site.team("team");
        site.grant("team", "admin", "team"); // Some of its tables opt out.
        site.admin().post("/v1/namespaces/team/properties", Map.of("updates", Map.of("waybill.managed", "true")));
        storage.initialize(site.minio().clientProperties());
        Map<String, String> properties =
                new HashMap<>(BlobService.clientProperties(site.minio().uri()));
        properties.putAll(Map.of("uri", site.cluster().uris().getFirst().toString(), "credential", credential));
        stock.initialize("stock", properties);
        create("first", Map.of());
        // A new cluster takes a moment to agree on its format.
        assertThat(Await.until(
                        Duration.ofMinutes(2),
                        () -> stock.loadTable(name("first")).io().properties().containsKey("s3.delete-enabled")))
                .isTrue();
    }

    @AfterAll
    static void stop() throws IOException {
        stock.close();
        storage.close();
        site.close();
    }

    @ParameterizedTest
    @EnumSource
    void aClientsBugBreaksATableThatIsNotManaged(Bug bug) {
        assertThat(exists(bug.apply(create("plain_" + bug, Map.of("waybill.managed", "false")))))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aClientsBugDeletesNothingInAManagedTable(Bug bug) {
        assertThat(exists(bug.apply(create("told_" + bug, LEFT_TO_ENGINES)))).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void theBugOfAClientThatIgnoresTheSettingDeletesNothingWithVendedKeys(Bug bug) {
        BaseTable told = (BaseTable) create("deaf_" + bug, LEFT_TO_ENGINES);
        try (S3FileIO deaf = ignoringTheSetting(told)) {
            TableOperations operations = Reflection.newProxy(TableOperations.class, (proxy, method, arguments) -> {
                try {
                    return switch (method.getName()) {
                        case "io" -> deaf;
                        case "temp" -> proxy;
                        default -> method.invoke(told.operations(), arguments);
                    };
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
            String live = bug.apply(new BaseTable(operations, told.name()));

            assertDenied(() -> deaf.deleteFile(live));
            assertThat(exists(live)).isTrue();
        }
    }

    @Test
    void renewedKeysCannotDeleteEither() throws IOException {
        String live = append(create("renewed", Map.of())).location();
        try (WaybillCatalog ours = DelegationScenario.connect(site.cluster().uris(), "credential", credential);
                S3FileIO deaf = ignoringTheSetting(ours.loadTable(name("renewed")))) {
            ours.loadTable(name("renewed")).io().deleteFile(live);

            assertDenied(() -> deaf.deleteFile(live));
            assertThat(exists(live)).isTrue();
        }
    }

    @Test
    void theNodesLeaveOnlyWhatTheTableReaches() {
        Table table = create(
                "erasing",
                Map.of(
                        "history.expire.max-snapshot-age-ms", "1",
                        "waybill.expire.enabled", "false",
                        "waybill.managed.grace-ms", "0"));
        List<DataFile> files = Stream.generate(() -> append(table)).limit(6).toList();
        files.subList(1, 6)
                .forEach(erased -> table.newDelete().deleteFile(erased).commit());
        table.updateProperties().remove("waybill.expire.enabled").commit();
        List<String> reached =
                new ArrayList<>(Lists.transform(table.currentSnapshot().allManifests(storage), ManifestFile::path));
        reached.addAll(
                List.of(files.getFirst().location(), table.currentSnapshot().manifestListLocation()));

        Await.until(Duration.ofMinutes(10), () -> stored(table).size() <= reached.size());

        assertThat(stored(table)).containsExactlyInAnyOrderElementsOf(reached);
    }

    private static List<String> stored(Table table) {
        return Streams.stream(storage.listPrefix(table.location() + "/"))
                .map(FileInfo::location)
                .filter(file -> !file.endsWith(".metadata.json"))
                .toList();
    }

    private static S3FileIO ignoringTheSetting(Table table) {
        Map<String, String> properties = new HashMap<>(table.io().properties());
        assertThat(properties.remove("s3.delete-enabled")).isEqualTo("false");
        S3FileIO io = new S3FileIO();
        io.initialize(properties);
        return io;
    }

    /** Returns the Puffin file, whose other vector is still live. */
    private static String replaceOneOfTwoVectors(Table table) {
        table.updateProperties().set("format-version", "3").commit();
        DataFile first = append(table);
        DataFile second = append(table);
        String shared = fileIn(table);
        DeleteFile replaced = vector(table, first, shared, 0);
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .addDeletes(replaced)
                .addDeletes(vector(table, second, shared, 1))
                .commit();
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .removeDeletes(replaced)
                .addDeletes(vector(table, first, fileIn(table), 0))
                .commit();
        append(table);
        append(table);
        return shared;
    }

    private static DeleteFile vector(Table table, DataFile file, String puffin, long offset) {
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(puffin)
                .withFileSizeInBytes(4)
                .withRecordCount(1)
                .withReferencedDataFile(file.location())
                .withContentOffset(offset)
                .withContentSizeInBytes(1)
                .build();
    }

    private static DataFile append(Table table) {
        DataFile file = DataFiles.builder(table.spec())
                .withPath(fileIn(table))
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(4)
                .withRecordCount(2)
                .build();
        table.newAppend().appendFile(file).commit();
        return file;
    }

    private static boolean exists(String file) {
        return storage.newInputFile(file).exists();
    }

    private static Table create(String table, Map<String, String> properties) {
        return stock.buildTable(name(table), SCHEMA).withProperties(properties).create();
    }

    private static TableIdentifier name(String table) {
        return TableIdentifier.of("team", table);
    }
}
