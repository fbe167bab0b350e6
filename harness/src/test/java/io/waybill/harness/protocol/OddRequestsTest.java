package io.waybill.harness.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.protocol.Rest.Answer;
import io.waybill.harness.protocol.SoundRequests.Post;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * No odd request gets a 5xx, and Iceberg's Java library and PyIceberg can use whatever an accepted one leaves. Each seed
 * is one round, so {@code -Dfirst=N -Drounds=1} repeats a failure, and more rounds search further.
 */
@Timeout(1800)
class OddRequestsTest {
    private static final int FIRST = Integer.getInteger("first", 0);
    private static final int ROUNDS = Integer.getInteger("rounds", 150);
    private static final int TRIES = 30;
    private static final Pattern VARIABLE = Pattern.compile("\\{([\\w-]+)}");

    private static final List<String> UNLISTED = List.of(
            "GET /v1/config",
            "POST /v1/admin/backups",
            "POST /v1/admin/leader",
            "POST /v1/admin/members",
            "DELETE /v1/admin/members/{id}",
            "POST /v1/admin/members/{id}/promote",
            "POST /v1/admin/members/{id}/replace");
    private static final List<String> PARAMETERS =
            List.of("pageToken", "pageSize", "parent", "snapshots", "since", "until", "purgeRequested", "warehouse");
    private static final List<String> HEADERS =
            List.of(Headers.KEY, Headers.CLIENT, Headers.REBASE, "If-None-Match", "Accept", "Accept-Encoding");
    private static final List<String> FIELDS = List.of("name", "id", "member", "updates", "metadata-location");

    private static LocalCluster cluster;
    private static RESTCatalog stock;
    private static PyIceberg python;

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicInteger accepted = new AtomicInteger();

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = LocalCluster.in(dir).brief().start();
        python = new PyIceberg(PyIceberg.class.getResource("use_tables.py"), cluster.clientProperties(), dir);
        stock = new RESTCatalog();
        stock.initialize("odd", cluster.clientProperties());
    }

    @AfterAll
    static void stop() throws IOException {
        python.close();
        stock.close();
        cluster.close();
    }

    @Test
    void bodies() {
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            for (int seed = FIRST; seed < FIRST + ROUNDS; seed++) {
                threads.execute(new Round(seed));
            }
        }
        requireNoFailures();
        assertThat(accepted).hasValueGreaterThan(ROUNDS / 2);
    }

    @Test
    void pathsQueriesAndHeadersOfEveryEndpoint() throws IOException {
        JsonNode config = Rest.at(cluster.uris().getFirst()).get("/v1/config").json();
        for (int seed = FIRST; seed < FIRST + ROUNDS; seed += 10) {
            Round round = new Round(~seed);
            List<Post> posts = round.prepare();
            List<String> endpoints = new ArrayList<>(UNLISTED);
            endpoints.addAll(JsonUtil.getStringList("endpoints", config));
            Collections.shuffle(endpoints, round.odd.random());
            endpoints.forEach(endpoint -> round.callOddly(endpoint, posts));
            round.useAll();
        }
        requireNoFailures();
    }

    private void requireNoFailures() {
        assertThat(failures).withFailMessage(() -> String.join("\n", failures)).isEmpty();
    }

    private static String encode(String text) {
        return URLEncoder.encode(Ascii.truncate(text, 2000, ""), UTF_8);
    }

    /** Has a namespace of its own. When run, it mangles one kind of request until the catalog takes it. */
    private final class Round implements Runnable {
        final int seed;
        final Mangler odd;
        final String namespace;
        final Rest node;
        String last = "The set-up";

        Round(int seed) {
            this.seed = seed;
            this.odd = new Mangler(new Random(seed * 0x9E3779B97F4A7C15L));
            this.namespace = "round" + seed;
            this.node = Rest.at(odd.pick(cluster.uris()));
        }

        @Override
        public void run() {
            try {
                List<Post> posts = prepare();
                int kind = seed % (posts.size() + 2);
                Supplier<Answer> attempt = kind < posts.size()
                        ? () -> sendMangled(posts.get(kind))
                        : () -> registerMangled(kind == posts.size() ? "tables/t" : "views/v");
                for (int tries = 0; tries < TRIES; tries++) {
                    Answer answer = attempt.get();
                    requireNo5xx(answer);
                    if (answer.status() < 300) {
                        accepted.incrementAndGet();
                        break;
                    }
                }
                useAll();
            } catch (IOException | RuntimeException | AssertionError e) {
                failures.add("Seed %d: %s: %.1000s at %s".formatted(seed, last, e, e.getStackTrace()[0]));
            }
        }

        List<Post> prepare() throws IOException {
            stock.createNamespace(Namespace.of(namespace));
            String create = """
                    {"name": "t", "schema": %s, "partition-spec": %s, "properties": {"format-version": "%d"}}""".formatted(SoundRequests.SCHEMA, SoundRequests.SPEC, odd.pick(List.of(1, 2, 2, 2, 3)));
            assertThat(node.post(in("tables"), create).status()).isEqualTo(200);
            assertThat(node.post(in("views"), SoundRequests.VIEW).status()).isEqualTo(200);
            Table table = stock.loadTable(TableIdentifier.of(namespace, "t"));
            table.newAppend().appendFile(writeRow(table)).commit();
            return SoundRequests.of(namespace, table, writeRow(table));
        }

        Answer sendMangled(Post post) {
            JsonNode body = JsonUtil.parse(post.body(), json -> json);
            last = post.path() + ", where " + odd.mangle(body);
            return node.post("/v1/" + post.path(), body.toString());
        }

        Answer registerMangled(String original) {
            JsonNode metadata = node.get(in(original)).json().get("metadata");
            String file = metadata.get("location").asText() + "/" + UUID.randomUUID() + ".metadata.json";
            last = "Registering " + original + ", where " + odd.mangle(metadata);
            Table table = stock.loadTable(TableIdentifier.of(namespace, "t"));
            try (OutputStream out = table.io().newOutputFile(file).create()) {
                out.write(metadata.toString().getBytes(UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return node.post(
                    in(original.startsWith("views") ? "register-view" : "register"),
                    "{\"name\": \"u\", \"metadata-location\": \"%s\"}".formatted(file));
        }

        void callOddly(String endpoint, List<Post> posts) {
            String method = endpoint.substring(0, endpoint.indexOf(' '));
            String template = endpoint.substring(method.length() + 1).replace("/{prefix}", "");
            String path = VARIABLE.matcher(template)
                    .replaceAll(variable -> switch (odd.random().nextInt(4) == 0 ? "" : variable.group(1)) {
                        case "namespace" -> namespace;
                        case "table" -> "t";
                        case "view" -> "v";
                        default -> encode(odd.text());
                    });
            String query = PARAMETERS.stream()
                    .filter(_ -> odd.random().nextBoolean())
                    .map(parameter -> parameter + "=" + encode(odd.text()))
                    .collect(joining("&", "?", ""));
            ObjectNode fields = JsonUtil.mapper().createObjectNode();
            FIELDS.forEach(field -> fields.put(field, odd.text()));
            String body = odd.random().nextBoolean() ? odd.pick(posts).body() : fields.toString();
            Rest rest = node.with(odd.pick(HEADERS), encode(odd.text()));
            last = "%s %.200s %.100s %s".formatted(method, path + query, rest.headers(), body);
            requireNo5xx(rest.send(method, path + query, method.equals("POST") ? body : ""));
        }

        void requireNo5xx(Answer answer) {
            if (answer.status() >= 500) {
                failures.add("Seed %d: %.400s: %s".formatted(seed, last, answer.text()));
            }
        }

        void useAll() throws IOException {
            if (!stock.namespaceExists(Namespace.of(namespace))) {
                return;
            }
            for (TableIdentifier name : stock.listTables(Namespace.of(namespace))) {
                Table table = stock.loadTable(name);
                int before = files(table);
                // The spec lets a registered table have a transform that nobody here can write.
                if (table.spec().fields().stream().noneMatch(field -> field.transform() instanceof UnknownTransform)) {
                    table.newAppend().appendFile(writeRow(table)).commit();
                    assertThat(files(table)).isEqualTo(before + 1);
                }
                // The spec allows statistics of any type, and PyIceberg loads no table that has one that it does not
                // know.
                if (table.statisticsFiles().stream()
                        .flatMap(file -> file.blobMetadata().stream())
                        .allMatch(blob -> blob.type().equals(StandardBlobTypes.APACHE_DATASKETCHES_THETA_V1))) {
                    python.use(name);
                }
            }
            for (TableIdentifier name : stock.listViews(Namespace.of(namespace))) {
                assertThat(stock.loadView(name).schema()).isNotNull();
                stock.loadView(name).updateProperties().set("used", "true").commit();
            }
        }

        String in(String path) {
            return "/v1/namespaces/" + namespace + "/" + path;
        }
    }

    /** Plans twice, since only a filter makes a scan decode bounds and partitions. */
    private static int files(Table table) throws IOException {
        var filter = table.schema().columns().stream()
                .filter(column -> column.type() instanceof Types.LongType || column.type() instanceof Types.StringType)
                .map(column -> (Expression) Expressions.equal(column.name(), one(column)))
                .reduce(Expressions.alwaysFalse(), Expressions::or);
        try (CloseableIterable<FileScanTask> some =
                        table.newScan().filter(filter).planFiles();
                CloseableIterable<FileScanTask> all = table.newScan().planFiles()) {
            int count = Iterables.size(all);
            assertThat(Iterables.size(some)).isLessThanOrEqualTo(count);
            return count;
        }
    }

    /** A Parquet file with one row, which has a value in each required column. */
    private static DataFile writeRow(Table table) throws IOException {
        Record row = GenericRecord.create(table.schema());
        table.schema().columns().stream()
                .filter(Types.NestedField::isRequired)
                .forEach(column -> row.setField(column.name(), one(column)));
        PartitionKey partition = new PartitionKey(table.spec(), table.schema());
        partition.partition(row);
        OutputFile file =
                table.io().newOutputFile(table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet"));
        DataWriter<Record> writer = new GenericFileWriterFactory.Builder(table)
                .dataFileFormat(FileFormat.PARQUET)
                .build()
                .newDataWriter(EncryptedFiles.plainAsEncryptedOutput(file), table.spec(), partition);
        try (writer) {
            writer.write(row);
        }
        return writer.toDataFile();
    }

    private static Object one(Types.NestedField column) {
        return switch (column.type().typeId()) {
            case LIST -> List.of();
            case DATE -> LocalDate.EPOCH;
            case DECIMAL -> BigDecimal.valueOf(1, ((Types.DecimalType) column.type()).scale());
            default -> Conversions.fromPartitionString(column.type(), "1");
        };
    }
}
