package io.waybill.engines.spark;

import io.waybill.engines.shell.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.types.DataTypes;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Spark, configured by system properties. Its SQL has no streams, so two statements are added: {@code STREAM source
 * target checkpoint} starts copying a table, one file a batch, and {@code DRAIN} finishes every stream. The
 * function {@code gate(path)} holds a statement in mid-work: it is 1, once a test has opened the gate in that directory.
 * {@code nap(millis, key)} sleeps once for each key, and is 0.
 */
public final class SparkShell {
    private static final List<StreamingQuery> STREAMS = new ArrayList<>();

    private static final Map<String, Instant> NAPS = new ConcurrentHashMap<>();

    private SparkShell() {}

    public static void main(String[] args) throws InterruptedException {
        SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 2)
                .getOrCreate();
        spark.udf().register("gate", (UDF1<String, Integer>) SparkShell::pass, DataTypes.IntegerType);
        spark.udf().register("nap", (UDF2<Integer, String, Integer>) SparkShell::nap, DataTypes.IntegerType);
        Shell.serve(statement -> {
            String[] words = statement.split(" ", -1);
            switch (words[0]) {
                case "STREAM" -> stream(spark, words[1], words[2], words[3]);
                case "DRAIN" -> drain();
                default -> {
                    return spark.sql(statement).collectAsList().stream()
                            .map(row -> CollectionConverters.asJava(row.toSeq()))
                            .toList();
                }
            }
            return List.of();
        });
    }

    private static int pass(String gate) throws IOException, InterruptedException {
        Files.writeString(Path.of(gate, "reached"), "");
        while (Files.notExists(Path.of(gate, "open"))) {
            Thread.sleep(20);
        }
        return 1;
    }

    /** Spark copies a MERGE's source into its filters, and so evaluates it three times or more. */
    private static int nap(int millis, String key) throws InterruptedException {
        Instant end = NAPS.computeIfAbsent(key, _ -> Instant.now().plusMillis(millis));
        Thread.sleep(Math.max(0, Duration.between(Instant.now(), end).toMillis()));
        return 0;
    }

    private static void stream(SparkSession spark, String source, String target, String checkpoint)
            throws TimeoutException {
        STREAMS.add(spark.readStream()
                .option("streaming-max-files-per-micro-batch", 1)
                .table(source)
                .writeStream()
                .option("checkpointLocation", checkpoint)
                .toTable(target));
    }

    private static void drain() throws TimeoutException {
        while (!STREAMS.isEmpty()) {
            StreamingQuery stream = STREAMS.removeFirst();
            stream.processAllAvailable();
            stream.stop();
        }
    }
}
