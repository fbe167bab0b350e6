package io.waybill.engines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.waybill.engines.shell.Shell;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Scanner;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;

/** A real engine in a process of its own, with a catalog named {@code waybill} set up as the manual says. */
final class Engine implements AutoCloseable {
    /** What the engines' own launch scripts give the JVM. */
    private static final List<String> JVM_OPTIONS = Stream.concat(
                    Stream.of(
                                    "lang",
                                    "lang.invoke",
                                    "lang.reflect",
                                    "io",
                                    "net",
                                    "nio",
                                    "util",
                                    "util.concurrent",
                                    "util.concurrent.atomic")
                            .map(name -> "--add-opens=java.base/java." + name + "=ALL-UNNAMED"),
                    Stream.of(
                            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                            "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
                            "--add-opens=java.base/jdk.internal.ref=ALL-UNNAMED",
                            "--add-modules=jdk.incubator.vector",
                            "--enable-native-access=ALL-UNNAMED",
                            "--sun-misc-unsafe-memory-access=allow",
                            "-Xmx2g",
                            // These runs are too short to repay the optimizing compiler.
                            "-XX:TieredStopAtLevel=1",
                            "-XX:ActiveProcessorCount=4",
                            "-Djava.io.tmpdir=."))
            .toList();

    private final Path log;
    private final Process process;
    private final PrintStream statements;
    private final Scanner replies;

    private Engine(String name, List<String> command) throws IOException {
        Path directory = Checkout.workDirectory(name);
        log = directory.resolve(name + ".log");
        process = processIn(directory, command).redirectError(log.toFile()).start();
        statements = new PrintStream(process.getOutputStream(), false, UTF_8);
        replies = new Scanner(process.getInputStream(), UTF_8).useDelimiter(Shell.END);
    }

    static ProcessBuilder processIn(Path directory, List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        builder.environment()
                .putAll(Map.of(
                        "PYTHONPATH",
                        Checkout.file("python").toString(),
                        "SPARK_LOCAL_IP",
                        "127.0.0.1",
                        "AWS_EC2_METADATA_DISABLED",
                        "true"));
        return builder;
    }

    /** A table that has had each of these on a column has so many schemas that the catalog defers the earlier ones. */
    static Stream<String> longComments() {
        return Stream.generate(() -> Stream.generate(UUID::randomUUID)
                        .limit(800)
                        .map(UUID::toString)
                        .collect(joining()))
                .limit(4);
    }

    static Engine spark(Site site, Client client) throws IOException {
        return spark(site, client, Map.of());
    }

    static Engine spark(Site site, Client client, Map<String, String> more) throws IOException {
        Map<String, String> catalogs = new HashMap<>();
        more.forEach((key, value) -> catalogs.put("waybill." + key, value));
        return spark(site, client, catalogs, List.of());
    }

    /**
     * With Waybill's client, and further catalogs.
     *
     * @param catalogs settings below {@code spark.sql.catalog}
     */
    static Engine sparkWithCatalogs(Site site, Map<String, String> catalogs, String... jars) throws IOException {
        return spark(site, Client.WAYBILL, catalogs, List.of(jars));
    }

    private static Engine spark(Site site, Client client, Map<String, String> catalogs, List<String> jars)
            throws IOException {
        List<String> settings = new ArrayList<>();
        catalogs.forEach((key, value) -> settings.add("-Dspark.sql.catalog." + key + "=" + value));
        parse(site.snippet("spark", client)).forEach((key, value) -> settings.add("-D" + key + "=" + value));
        // Lifts the guard against removing orphans that are less than a day old.
        settings.add("-Dspark.testing=true");
        return new Engine(
                        "spark",
                        javaCommand(
                                "spark",
                                "io.waybill.engines.spark.SparkShell",
                                client,
                                settings,
                                jars.toArray(String[]::new)))
                .after("USE waybill");
    }

    static Engine flink(Site site, Client client) throws IOException {
        return flink(site, client, Map.of());
    }

    static Engine flink(Site site, Client client, Map<String, String> more) throws IOException {
        String settings = more.entrySet().stream()
                .map(pair -> "'%s' = '%s', ".formatted(pair.getKey(), pair.getValue()))
                .collect(joining());
        return java("flink", "FlinkShell", client, List.of())
                .after(site.snippet("flink", client).replace("WITH (", "WITH (" + settings));
    }

    static Engine trino(Site site) throws IOException {
        return trino(site, Map.of());
    }

    static Engine trino(Site site, Map<String, String> more) throws IOException {
        Properties catalog = parse(site.snippet("trino", Client.STOCK));
        catalog.putAll(more);
        Object connector = catalog.remove("connector.name");
        // Lifts the guards against cleaning up what is less than a week old.
        catalog.put("iceberg.expire-snapshots.min-retention", "0s");
        catalog.put("iceberg.remove-orphan-files.min-retention", "0s");
        String settings = catalog.entrySet().stream()
                .map(pair -> "\"%s\" = '%s'".formatted(pair.getKey(), pair.getValue()))
                .collect(joining(", "));
        return java("trino", "TrinoShell", Client.STOCK, List.of())
                .after("CREATE CATALOG waybill USING %s WITH (%s)".formatted(connector, settings));
    }

    static Engine python(Site site, Client client) throws IOException {
        return python(site, client, Map.of());
    }

    static Engine python(Site site, Client client, Map<String, String> more, String... environmentOptions)
            throws IOException {
        String arguments = "**" + JsonUtil.mapper().writeValueAsString(more) + ", uri=";
        return new Engine(
                        "python",
                        List.of(
                                interpreter(environmentOptions),
                                Checkout.file("engines/shell/shell.py").toString()))
                .after(site.snippet("python", client).replace("uri=", arguments));
    }

    /** Returns the rows, each with its values joined by {@code |}. */
    @CanIgnoreReturnValue
    synchronized List<String> run(String statement) {
        statements.print(statement + Shell.END);
        statements.flush();
        String reply = replies.hasNext() ? replies.next() : "The process has ended.";
        if (!reply.startsWith(Shell.OK)) {
            throw new IllegalStateException("%s%nfailed (see %s):%n%s".formatted(statement, log, reply));
        }
        return reply.substring(Shell.OK.length()).lines().toList();
    }

    String value(String query) {
        return Iterables.getOnlyElement(run(query));
    }

    /** Kills the process, as a crash would. */
    @Override
    public void close() {
        kill(process);
    }

    static void kill(Process process) {
        // On a process that ended long ago, onExit would wait for whichever has its pid now.
        if (process.isAlive()) {
            process.destroyForcibly().onExit().join();
        }
    }

    private Engine after(String statement) {
        run(statement);
        return this;
    }

    private static Engine java(String module, String main, Client client, List<String> options) throws IOException {
        return new Engine(module, javaCommand(module, "io.waybill.engines." + module + "." + main, client, options));
    }

    static List<String> javaCommand(String module, String main, Client client, List<String> options, String... jars)
            throws IOException {
        Path target = Checkout.file("engines/" + module + "/target");
        List<String> classPath = new ArrayList<>(
                List.of(target.resolve("classes").toString(), Files.readString(target.resolve("classpath"))));
        if (client == Client.WAYBILL) {
            classPath.add(Checkout.clientJar().toString());
        }
        classPath.addAll(List.of(jars));
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(JVM_OPTIONS);
        command.addAll(options);
        command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath), main));
        return command;
    }

    /** One at a time, since the first call installs it. */
    private static synchronized String interpreter(String... options) throws IOException {
        Process script = new ProcessBuilder(
                        Lists.asList(Checkout.file("python/environment").toString(), options))
                .redirectErrorStream(true)
                .start();
        return script.inputReader(UTF_8).lines().toList().getLast();
    }

    private static Properties parse(String snippet) throws IOException {
        Properties properties = new Properties();
        properties.load(new StringReader(snippet));
        return properties;
    }
}
