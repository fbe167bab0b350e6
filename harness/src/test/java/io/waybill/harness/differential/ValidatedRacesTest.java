package io.waybill.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.waybill.harness.differential.Job.Kind;
import io.waybill.harness.differential.Job.Order;
import io.waybill.harness.differential.Writer.Client;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ValidationException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Our client commits an update with drawn checks. Rivals land before it is built, and more while its request is held.
 * Iceberg's own library meets the same rivals, and must come to the same verdict and the same rows.
 */
class ValidatedRacesTest extends OnADirectory {
    private static final int RACES = 16;
    private static final List<Kind> RIVALS = List.of(
            Kind.APPEND,
            Kind.APPEND,
            Kind.APPEND,
            Kind.APPEND,
            Kind.CHECKED,
            Kind.CHECKED,
            Kind.CHECKED,
            Kind.MERGE_ON_READ,
            Kind.MERGE_ON_READ,
            Kind.COPY_ON_WRITE,
            Kind.COMPACT,
            Kind.COMPACT,
            Kind.REWRITE_MANIFESTS);

    /** How a race with a held request ended. */
    private enum End {
        LANDED_AT_ONCE,
        REFUSED_BY_THE_OWNER,
        LANDED_BY_A_RETRY,
        REFUSED_BY_A_RETRY
    }

    @ParameterizedTest
    @CsvSource({"1, CHECKED", "2, CHECKED", "3, CHECKED", "2, COMPACT", "3, COMPACT"})
    void theOwnerGivesTheVerdictsAndRowsOfIcebergsRetry(int format, Kind subject) {
        Map<End, Integer> ends = new ConcurrentHashMap<>();
        long first = Long.getLong("differential.first", 0);
        LongStream.range(first, first + Long.getLong("differential.seeds", 4))
                .parallel()
                .forEach(seed -> {
                    try (Races races = new Races(seed, format, ends)) {
                        races.run(subject);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });

        System.out.printf("Format %d, %s: %s%n", format, subject, ends);
        assertThat(ends).containsKeys(End.LANDED_AT_ONCE, End.REFUSED_BY_THE_OWNER);
    }

    private static final class Races implements Closeable {
        private final TableIdentifier name = TableIdentifier.of("n" + UUID.randomUUID(), "rows");
        private final Reference reference = new Reference(name);
        private final Writer writer = new Writer(Client.OURS, cluster.uris().getFirst());
        private final Writer rival = new Writer(Client.OURS, cluster.uris().getLast());
        private final Audit audit = new Audit();
        private final Audit referenceAudit = new Audit();
        private final List<String> story = new ArrayList<>();
        private final Random random;
        private final int format;
        private final Map<End, Integer> ends;
        private final boolean evolves;
        private int jobs;
        private boolean libraryCrashed;

        Races(long seed, int format, Map<End, Integer> ends) {
            this.random = new Random((3 * seed + format) * 0x9E3779B97F4A7C15L);
            this.format = format;
            this.ends = ends;
            this.evolves = seed % 2 == 1;
            story.add("seed %d, format %d".formatted(seed, format));
            boolean partitioned = random.nextInt(4) > 0;
            for (var catalog : List.of(writer.catalog, reference.catalog)) {
                catalog.createNamespace(name.namespace());
                Job.define(catalog, name, partitioned, false)
                        .withProperty("format-version", Integer.toString(format))
                        .withProperty("commit.manifest.min-count-to-merge", "4")
                        .withProperty("commit.retry.min-wait-ms", "1")
                        .create();
            }
        }

        void run(Kind subject) {
            try {
                commitOnBoth(order(Kind.APPEND));
                for (int i = 0; i < RACES && !libraryCrashed; i++) {
                    race(subject);
                }
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(String.join("\n", story) + "\n" + e, e);
            }
        }

        @Override
        public void close() throws IOException {
            reference.close();
            writer.close();
            rival.close();
        }

        private void race(Kind subject) {
            Order order = order(subject);
            Supplier<RuntimeException> actual = onWaybill(writer, order);
            Supplier<RuntimeException> expected = onReference(order);
            List<String> dataFiles = dataFileNames();
            rivals(3).forEach(this::commitOnBoth);
            List<Order> late = rivals(4);
            Map<Order, RuntimeException> overtook = new LinkedHashMap<>();
            List<Boolean> firstAnswer = new ArrayList<>();
            writer.expect(delivery -> {
                story.add(order.name() + " is built, and its request is held");
                late.forEach(it -> overtook.put(it, onWaybill(rival, it).get()));
                return firstAnswer.add(delivery.deliver());
            });
            RuntimeException failure = actual.get();
            writer.expect(null);

            Runnable sameRivals = () -> {
                overtook.forEach((it, end) -> compare(it, end, onReference(it).get()));
                overtook.clear();
            };
            reference.beforeNextCommit(sameRivals, false);
            RuntimeException expectedFailure = expected.get();
            // Iceberg sends nothing if it finds a conflict among the earlier rivals.
            reference.beforeNextCommit(() -> {}, false);
            sameRivals.run();
            // A compaction's retry demands the obsolete delete files that its first try happened to drop, and which
            // those are depends on how the manifests were merged.
            libraryCrashed |= subject == Kind.COMPACT
                    && missesOnlyDeletes(failure, dataFiles) != missesOnlyDeletes(expectedFailure, dataFiles);
            compare(order, failure, expectedFailure);
            if (libraryCrashed) {
                return;
            }
            if (!late.isEmpty() && !firstAnswer.isEmpty()) {
                ends.merge(endOf(firstAnswer.getFirst(), failure), 1, Integer::sum);
            }
            Table table = writer.catalog.loadTable(name);
            assertThat(audit.missingFiles(table)).as("live files that are gone").isEmpty();
            assertThat(audit.rows(table)).isEqualTo(referenceAudit.rows(reference.at(reference.latest())));
            assertThat(audit.hasSeenRowIdTwice).as("a row id is given twice").isFalse();
        }

        private List<String> dataFileNames() {
            return Streams.stream(reference.at(reference.latest()).newScan().planFiles())
                    .map(task -> Path.of(task.file().location()).getFileName().toString())
                    .toList();
        }

        private static boolean missesOnlyDeletes(RuntimeException failure, List<String> dataFiles) {
            return failure instanceof ValidationException
                    && failure.getMessage().startsWith("Missing required files")
                    && dataFiles.stream().noneMatch(failure.getMessage()::contains);
        }

        private static End endOf(boolean landedAtOnce, RuntimeException failure) {
            if (failure == null) {
                return landedAtOnce ? End.LANDED_AT_ONCE : End.LANDED_BY_A_RETRY;
            }
            return String.valueOf(failure.getMessage()).contains(", in snapshot ")
                    ? End.REFUSED_BY_THE_OWNER
                    : End.REFUSED_BY_A_RETRY;
        }

        private List<Order> rivals(int fewerThan) {
            return Stream.generate(() -> evolves && random.nextInt(8) == 0
                            ? random.nextInt(4) == 0 ? Kind.SCHEMA : Kind.SPEC
                            : RIVALS.get(random.nextInt(RIVALS.size())))
                    .limit(random.nextInt(fewerThan))
                    .map(this::order)
                    .toList();
        }

        private Order order(Kind kind) {
            return new Order(++jobs, random.nextLong(), kind, "main", format, Map.of());
        }

        /** Prepares the job, and returns its commit, which gives null if it lands. */
        private Supplier<RuntimeException> onWaybill(Writer by, Order order) {
            Table table = by.catalog.loadTable(name);
            Runnable commit = new Job(order, table, table.location() + "/data/", false).prepare(by.catalog, name);
            return () -> failureOf(commit);
        }

        private Supplier<RuntimeException> onReference(Order order) {
            Table table = reference.at(reference.latest());
            Runnable commit = new Job(order, table, table.location() + "/data/", true).prepare(reference.catalog, name);
            return () -> failureOf(commit);
        }

        private void commitOnBoth(Order order) {
            compare(order, onWaybill(rival, order).get(), onReference(order).get());
        }

        private void compare(Order order, RuntimeException actual, RuntimeException expected) {
            story.add("%s, %s, ends: %s, and on the reference: %s"
                    .formatted(order.name(), order.kind(), actual, expected));
            // Iceberg's library crashes on a manifest whose spec is newer than the job, if it happens to look at one.
            libraryCrashed |= evolves && (isCrashOfLibrary(actual) != isCrashOfLibrary(expected));
            if (!libraryCrashed) {
                assertThat(actual == null).as("whether it lands").isEqualTo(expected == null);
                assertThat(actual instanceof ValidationException)
                        .as("whether it is invalid")
                        .isEqualTo(expected instanceof ValidationException);
            }
        }

        private static boolean isCrashOfLibrary(RuntimeException failure) {
            return failure instanceof NullPointerException
                    && (failure.getStackTrace().length == 0
                            || failure.getStackTrace()[0].getClassName().startsWith("org.apache.iceberg."));
        }

        private static RuntimeException failureOf(Runnable commit) {
            try {
                commit.run();
                return null;
            } catch (RuntimeException e) {
                return e;
            }
        }
    }
}
