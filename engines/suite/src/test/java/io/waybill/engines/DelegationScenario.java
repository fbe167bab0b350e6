package io.waybill.engines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import io.waybill.cli.NodeClient;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.BulkDeletionFailureException;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What MinIO lets a principal do with the access that it is given, whichever way that is given. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class DelegationScenario {
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));

    KeylessSite site;
    WaybillCatalog admin;
    WaybillCatalog catalog;
    String team;
    String credential;

    abstract String mode();

    @BeforeAll
    void start() throws IOException {
        site = KeylessSite.start(mode());
        admin = connect(site.cluster().uris(), "token", site.admin().token());
    }

    @BeforeEach
    void addTeam() {
        team = "team" + Long.toHexString(System.nanoTime());
        credential = site.team(team);
        catalog = connect(site.cluster().uris(), "credential", credential);
    }

    @AfterEach
    void disconnect() throws IOException {
        catalog.close();
    }

    @AfterAll
    void stop() throws IOException {
        admin.close();
        site.close();
    }

    @Test
    void aWriterReachesItsTableAndNothingElse() {
        Table table = catalog.createTable(name("t"), SCHEMA);
        String theirs = fileIn(catalog.createTable(name("t2"), SCHEMA));
        String own = fileIn(table);
        DelegateFileIO io = (DelegateFileIO) table.io();

        assertThat(read(io, own)).isEqualTo("rows");
        assertThat(io.listPrefix(table.location() + "/data/")).hasSize(1);
        io.deleteFiles(List.of(own));
        assertThat(io.newInputFile(own).exists()).isFalse();
        for (String file : List.of(
                theirs,
                table.location() + "x/f",
                Minio.WAREHOUSE + "/_waybill/marks/f",
                Minio.WAREHOUSE + "/kept/archive/f")) {
            assertDenied(() -> read(io, file));
            assertDenied(() -> write(io, file));
            assertDenied(() -> io.deleteFile(file));
            assertThatThrownBy(() -> io.deleteFiles(List.of(own, file)))
                    .isInstanceOf(BulkDeletionFailureException.class);
        }
        assertDenied(() -> io.listPrefix(Minio.WAREHOUSE + "/" + team + "/").forEach(_ -> {}));
        assertThat(read(admin.loadTable(name("t2")).io(), theirs)).isEqualTo("rows");
    }

    @Test
    void aWriterThatBecomesAReaderCannotWriteOrDelete() {
        String file = fileIn(catalog.createTable(name("t"), SCHEMA));
        site.grant(team, "read", team);
        FileIO io = catalog.loadTable(name("t")).io();

        assertDenied(() -> write(io, file));
        assertDenied(() -> io.deleteFile(file));
        assertThat(read(io, file)).isEqualTo("rows");
    }

    @Test
    void anAppenderWritesButCannotDelete() {
        String old = fileIn(catalog.createTable(name("t"), SCHEMA));
        site.grant(team, "append", team);

        Table table = catalog.loadTable(name("t"));

        assertDenied(() -> table.io().deleteFile(old));
        assertThatThrownBy(() -> ((DelegateFileIO) table.io()).deleteFiles(List.of(old)))
                .isInstanceOf(BulkDeletionFailureException.class);
        assertThat(read(table.io(), fileIn(table))).isEqualTo(read(table.io(), old));
    }

    @Test
    void anAppenderCannotReplaceAFileWholeOrInParts() throws IOException {
        String old = fileIn(catalog.createTable(name("t"), SCHEMA));
        site.grant(team, "append", team);
        Map<String, String> properties = Map.of(
                "uri",
                site.site().stockUri().toString(),
                "credential",
                credential,
                "s3.multipart.part-size-bytes",
                "5242880");

        try (WaybillCatalog appender = WaybillCatalog.builder().build("parts", properties)) {
            FileIO io = appender.loadTable(name("t")).io();
            writeInParts(io, old + "-new");

            assertThat(io.newInputFile(old + "-new").getLength()).isEqualTo(11 << 20);
            assertThatThrownBy(() -> write(io, old)).hasMessageContaining("412");
            assertThatThrownBy(() -> writeInParts(io, old)).hasMessageContaining("412");
            assertThat(read(io, old)).isEqualTo("rows");
        }
    }

    private static void writeInParts(FileIO io, String file) throws IOException {
        try (OutputStream out = io.newOutputFile(file).createOrOverwrite()) {
            out.write(new byte[11 << 20]);
        }
    }

    @Test
    void oddNamesStayText() {
        for (String odd : List.of("*", "a?b", "${aws:username}", "a\"],\"b", "a b+c%20", "größe/表")) {
            Table table = catalog.createTable(name(odd), SCHEMA);
            assertThat(read(table.io(), fileIn(table))).isEqualTo("rows");
        }
        Table chosen = catalog.buildTable(name("t"), SCHEMA)
                .withLocation(home("a\"],'$ +表"))
                .create();
        assertThat(read(chosen.io(), fileIn(chosen))).isEqualTo("rows");
    }

    @Test
    void aDirectoryThatLooksLikeAPatternOpensNoOther() {
        String theirs = fileIn(admin.buildTable(name("victim"), SCHEMA)
                .withLocation(home("victim"))
                .create());
        Table table =
                catalog.buildTable(name("t"), SCHEMA).withLocation(home("*")).create();

        assertDenied(() -> read(table.io(), theirs));
    }

    @Test
    void evenAnAdminsTableDoesNotOpenTheCatalogsOwnFiles() {
        for (String path : List.of("_waybill", "_waybill/marks", "kept", "kept/archive/x", "")) {
            Table table = admin.buildTable(name("t" + path), SCHEMA)
                    .withProperty("write.folder-storage.path", Minio.WAREHOUSE + "/" + path)
                    .create();

            assertThatThrownBy(() -> fileIn(table)).hasMessageContaining("apart from the catalog's own files");
        }
    }

    @Test
    void aTableAroundAnotherGetsNoAccessWhereverItsWriterMovesIt() {
        String outer = catalog.createTable(name("outer"), SCHEMA).location();
        String theirs = fileIn(admin.buildTable(name("inner"), SCHEMA)
                .withLocation(outer + "/inner")
                .withProperty("waybill.shared-location.enabled", "true")
                .create());

        for (String moved : List.of(outer + "/inner", outer + "/inner/data")) {
            catalog.loadTable(name("outer")).updateLocation().setLocation(moved).commit();
            assertThatThrownBy(() -> read(catalog.loadTable(name("outer")).io(), theirs))
                    .hasMessageContaining("another table shares");
        }
    }

    @Test
    void aMovedTablesFormerDirectoryCanOnlyBeRead() {
        String old = fileIn(catalog.createTable(name("t"), SCHEMA));
        admin.loadTable(name("t")).updateLocation().setLocation(home("moved")).commit();
        Table table = catalog.loadTable(name("t"));

        assertThat(read(table.io(), fileIn(table))).isEqualTo(read(table.io(), old));
        assertDenied(() -> write(table.io(), old));
    }

    @Test
    void aStockClientGetsAccessFromAStagedCreateAndARegister() throws IOException {
        try (RESTCatalog stock = new RESTCatalog()) {
            stock.initialize(
                    "stock",
                    Map.of(
                            "uri",
                            site.site().stockUri().toString(),
                            "token",
                            site.admin().token()));
            Transaction staged = stock.newCreateTableTransaction(name("t"), SCHEMA);
            String file = fileIn(staged.table());
            staged.commitTransaction();
            String metadata = ((HasTableOperations) stock.loadTable(name("t")))
                    .operations()
                    .current()
                    .metadataFileLocation();
            stock.dropTable(name("t"), false);

            assertThat(read(stock.registerTable(name("again"), metadata).io(), file))
                    .isEqualTo("rows");
        }
    }

    @Test
    void aDirectoryCannotBeClaimedAsStagedForAnotherName() {
        String kept =
                admin.newCreateTableTransaction(name("theirs"), SCHEMA).table().location();
        NodeClient own = site.admin().withToken(site.admin().logIn(credential));

        assertThatThrownBy(() -> own.get(path("mine") + "/credentials?staged=" + kept))
                .hasMessageContaining("does not exist");
    }

    TableIdentifier name(String table) {
        return TableIdentifier.of(team, table);
    }

    String path(String table) {
        return "/v1/namespaces/" + team + "/tables/" + table;
    }

    String home(String name) {
        return Minio.WAREHOUSE + "/" + team + "/" + name + "-" + "0".repeat(32);
    }

    static WaybillCatalog connect(List<URI> nodes, String property, String secret) {
        return WaybillCatalog.builder()
                .build("waybill", Map.of("uri", Joiner.on(',').join(nodes), property, secret));
    }

    static String fileIn(Table table) {
        String file = table.location() + "/data/" + UUID.randomUUID();
        write(table.io(), file);
        return file;
    }

    static void write(FileIO io, String file) {
        try (OutputStream out = io.newOutputFile(file).createOrOverwrite()) {
            out.write("rows".getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String read(FileIO io, String file) {
        try (InputStream in = io.newInputFile(file).newStream()) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void assertDenied(ThrowingCallable use) {
        assertThatThrownBy(use).hasMessageFindingMatch("Access Denied|gives no access|does not let");
    }
}
