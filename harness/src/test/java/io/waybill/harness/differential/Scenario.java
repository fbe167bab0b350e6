package io.waybill.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.collect.Streams;
import io.waybill.client.Commit;
import io.waybill.client.WaybillTable;
import io.waybill.harness.differential.Job.Kind;
import io.waybill.harness.differential.Job.Order;
import io.waybill.harness.differential.Writer.Client;
import io.waybill.harness.differential.Writer.Delivery;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.SerializableTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.util.ManifestFileUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.opentest4j.TestAbortedException;

/**
 * Four writers take turns at preparing and committing jobs on one table, each from whatever its table object shows.
 * Every job runs on Waybill and on the reference. Only Waybill's side meets lost messages and reruns, which must make
 * no difference.
 */
final class Scenario implements Closeable {
    private static final int STEPS = 90;

    private final TableIdentifier name = TableIdentifier.of("n" + UUID.randomUUID(), "rows");
    private final CloseableGroup opened = new CloseableGroup();
    private final Random random;
    private final int format;
    private final boolean rebases;
    private final Reference reference = new Reference(name);
    private final List<Writer> writers = new ArrayList<>();
    private final Table observed;
    private final Audit audit = new Audit();
    private final Audit referenceAudit = new Audit();
    private final Map<Writer, Run> pending = new LinkedHashMap<>();
    private final List<Run> landed = new ArrayList<>();
    private final List<Delivery> delayed = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private int jobs;
    private int reruns;

    /** A job on both sides. The key is null unless the writer saved one. */
    private record Run(Writer writer, Order order, UUID key, Attempt actual, Attempt expected) {}

    /** Seeds go round the formats, and then round stock clients, ours, and both together. */
    Scenario(long seed, List<URI> nodes) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        format = (int) (seed % 3) + 1;
        rebases = random.nextBoolean();
        List<Client> clients = switch ((int) (seed / 3 % 3)) {
            case 0 -> List.of(Client.STOCK, Client.STOCK, Client.STOCK, Client.STOCK);
            case 1 -> List.of(Client.OURS, Client.OURS, Client.IMPATIENT, Client.IMPATIENT);
            default -> List.of(Client.STOCK, Client.STOCK, Client.OURS, Client.IMPATIENT);
        };
        clients.forEach(client -> writers.add(new Writer(client, nodes.get(writers.size() % nodes.size()))));
        Writer observer = new Writer(Client.STOCK, nodes.getFirst());
        writers.forEach(opened::addCloseable);
        opened.addCloseable(observer);
        opened.addCloseable(reference);

        boolean partitioned = random.nextBoolean();
        boolean wide = random.nextInt(4) == 0;
        story.add("seed %d, format %d, rebase %b, wide %b, %s".formatted(seed, format, rebases, wide, clients));
        for (var catalog : List.of(observer.catalog, reference.catalog)) {
            catalog.createNamespace(name.namespace());
            Job.define(catalog, name, partitioned, wide)
                    .withProperty("format-version", Integer.toString(format))
                    .withProperty("waybill.rebase.enabled", Boolean.toString(rebases))
                    .withProperty("waybill.rebase.no-merges", "true")
                    .withProperty("waybill.rebase.no-overwrites", "true")
                    .withProperty("commit.manifest.min-count-to-merge", "4")
                    .withProperty("commit.retry.min-wait-ms", "1")
                    .create();
        }
        observed = observer.catalog.loadTable(name);
        writers.forEach(this::restart);
    }

    void run() {
        try {
            for (int step = 0; step < STEPS; step++) {
                step(writers.get(random.nextInt(writers.size())));
            }
            assertThat(landed).as("the jobs that landed").hasSizeGreaterThan(STEPS / 10);
        } catch (TestAbortedException e) {
            throw e;
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(String.join("\n", story) + "\n" + e, e);
        }
    }

    @Override
    public void close() throws IOException {
        opened.close();
    }

    private void step(Writer writer) {
        int dice = random.nextInt(20);
        if (pending.containsKey(writer)) {
            commit(pending.remove(writer));
        } else if (dice < 2 && !landed.isEmpty()) {
            rerun(writer, landed.get(random.nextInt(Math.max(0, landed.size() - 4), landed.size())));
        } else if (dice < 4) {
            story.add(describe(writer) + " looks at the definition");
            look(writer);
            return;
        } else {
            prepare(writer);
            return;
        }
        if (!delayed.isEmpty() && random.nextInt(3) == 0) {
            story.add("a delayed request arrives");
            delayed.removeFirst().deliver();
        }
        compareTables();
    }

    private void prepare(Writer writer) {
        Kind kind = Kind.draw(random);
        if (kind == Kind.INSERT_IF_ABSENT && rebases && writer.client == Client.STOCK) {
            // The property is the owner's word that no stock client does this.
            kind = Kind.APPEND;
        }
        if (kind != Kind.WIDEN) {
            prepare(writer, kind);
            return;
        }
        // Iceberg's library cannot commit a file whose partition value has the type from before, so no job spans this.
        commitPending();
        prepare(writer, kind);
        commitPending();
        writers.forEach(this::restart);
    }

    private void commitPending() {
        while (!pending.isEmpty()) {
            commit(pending.remove(pending.keySet().iterator().next()));
            compareTables();
        }
    }

    private void prepare(Writer writer, Kind kind) {
        int number = ++jobs;
        Map<String, String> summary = new HashMap<>();
        if (random.nextInt(3) == 0) {
            summary.put("waybill.writer", "writer of " + number);
            summary.put("waybill.writer-sequence", "1");
        }
        String branch = random.nextInt(4) == 0 && kind != Kind.STAGE ? "side" : "main";
        long seed = random.nextLong();
        boolean ours = writer.client != Client.STOCK;
        UUID key = random.nextBoolean() && ours && kind != Kind.REPLACE
                ? Commit.create().key()
                : null;
        Order order = new Order(number, seed, kind, branch, format, summary);
        int version = usableVersion(writer);
        story.add("%s prepares %s, %s on %s, at version %d of %d%s%s"
                .formatted(
                        describe(writer),
                        order.name(),
                        kind,
                        branch,
                        version,
                        reference.latest(),
                        key == null ? "" : ", with a key",
                        summary.isEmpty() ? "" : ", with a sequence"));
        Run run = new Run(
                writer, order, key, attempt(writer, order, key, ""), attemptOnReference(order, reference.at(version)));
        writer.promised = null;
        if (run.actual.failure == null && run.expected.failure == null) {
            pending.put(writer, run);
        } else {
            compareVerdicts(run);
        }
    }

    private void commit(Run run) {
        Run rival = pending.isEmpty() || random.nextBoolean() || run.order.kind() == Kind.REPLACE
                ? null
                : pending.remove(pending.keySet().iterator().next());
        // These two races have two right ends: a commit may undo a rival's retention, and a branch may fork before a
        // rival.
        boolean forks = !reference.shown(reference.latest()).refs().containsKey(run.order.branch());
        int mishaps = rival != null && (forks || rival.order.kind() == Kind.RETENTION) ? 2 : 5;
        Runnable rivalOnWaybill = rival == null ? () -> {} : rival.actual::commit;
        Runnable rivalOnReference = rival == null ? () -> {} : () -> commitOnReference(rival);
        String mishap;
        switch (random.nextInt(mishaps)) {
            case 0 -> {
                mishap = "its reply is lost, and any rival follows";
                run.writer.expect(delivery -> {
                    if (delivery.deliver()) {
                        rivalOnWaybill.run();
                    }
                    return false;
                });
            }
            case 1 -> {
                mishap = "its request is delayed, and any rival follows";
                run.writer.expect(delivery -> !delayed.add(delivery));
            }
            default -> {
                mishap = "any rival gets in ahead of its request";
                run.writer.expect(delivery -> {
                    rivalOnWaybill.run();
                    delivery.deliver();
                    return true;
                });
                reference.beforeNextCommit(rivalOnReference, run.writer.client != Client.STOCK);
            }
        }
        story.add(
                "%s commits: %s%s".formatted(run.order.name(), mishap, rival == null ? "" : ": " + rival.order.name()));
        run.actual.commit();
        run.writer.expect(null);
        rivalOnWaybill.run();
        commitOnReference(run);
        reference.beforeNextCommit(() -> {}, false);
        rivalOnReference.run();
        compareVerdicts(run);
        if (rival != null) {
            compareVerdicts(rival);
        }
    }

    private void commitOnReference(Run run) {
        if (run.expected.isOver) {
            return;
        }
        int before = reference.latest();
        if (run.writer.client != Client.STOCK
                && run.actual.failure == null
                && !run.expected.job.dependsOnHead
                && (run.order.kind() == Kind.REFS || run.order.kind() == Kind.RETENTION)) {
            // Iceberg's client gives up on a change of refs after any other commit. Ours sends it all the same.
            Reference.sendAsBuilt(run.expected.job.read);
        }
        if (hasMetANewerSpec(run.actual)) {
            // Whether it looks at that manifest depends on how each side has merged its own. It must have changed
            // nothing.
            run.expected.end(run.actual.failure);
        } else if (run.actual.failure instanceof CleanableFailure
                && run.actual.failure.getMessage().matches(".*(Write the files|write the rows) again")
                && reference.hasNarrowedSince(run.expected.base)) {
            // A replace has narrowed a column under the job. Iceberg's client lands its files, which are then misread.
            run.expected.end(run.actual.failure);
        } else if (run.order.kind() != Kind.REPLACE) {
            run.expected.commit();
        } else if (run.actual.failure instanceof CommitFailedException && run.expected.base < before) {
            // A rival took a number that its files use. Iceberg's handlers land it, with the files misread.
            run.expected.end(run.actual.failure);
        } else if (format == 1) {
            run.expected.commit();
        } else {
            // They would also take the table's sequence numbers back to those that it started from.
            commitAfresh(run);
        }
        if (run.expected.failure == null && run.order.kind() != Kind.REPLACE && reference.latest() > before) {
            run.writer.floor = reference.latest();
        }
        // A job that found nothing to change has sent nothing, so a rerun of it may land.
        if (run.expected.failure == null && !reference.shown(reference.latest()).equals(reference.shown(before))) {
            landed.add(run);
        }
    }

    /** Iceberg's library crashes if it looks for a file in a manifest whose spec is newer than the job. */
    private boolean hasMetANewerSpec(Attempt attempt) {
        if (!(attempt.failure instanceof NullPointerException crash)
                || Arrays.stream(crash.getStackTrace())
                        .limit(1)
                        .noneMatch(top -> top.getClassName().equals(ManifestFileUtil.class.getName()))) {
            return false;
        }
        observed.refresh();
        return Streams.stream(observed.snapshots())
                .flatMap(snapshot -> snapshot.allManifests(observed.io()).stream())
                .map(ManifestFile::partitionSpecId)
                .anyMatch(id -> observed.specs().containsKey(id) && !attempt.job.knownSpecs.contains(id));
    }

    private void commitAfresh(Run run) {
        Attempt afresh = attemptOnReference(run.order, reference.at(reference.latest()));
        afresh.commit();
        // Both have the same files, which are cleaned up by now if need be.
        run.expected.isOver = true;
        run.expected.failure = afresh.failure;
    }

    /** A crashed job starts again, in any process, with new files. It must change nothing. */
    private void rerun(Writer writer, Run first) {
        UUID key = writer.client == Client.STOCK ? null : first.key;
        if (key == null && !isGuardedBySequence(first.order)) {
            return;
        }
        Order order = first.order;
        story.add("%s runs %s again%s".formatted(describe(writer), order.name(), key == null ? "" : " under its key"));
        restart(writer);
        Attempt again = attempt(writer, order, key, "again" + ++reruns + "-");
        again.commit();
        story.add("  " + again.verdict());
        if (writer.client == Client.STOCK) {
            // The answer to a repeat shows the table as the first run left it.
            restart(writer);
        }
        if (order.kind() == Kind.APPEND) {
            assertThat(again.failure).as("a repeated append").isNull();
        }
    }

    private boolean isGuardedBySequence(Order order) {
        Table table = reference.at(reference.latest());
        return !order.summary().isEmpty()
                && order.kind() != Kind.REPLACE
                && order.kind() != Kind.STAGE
                && table.refs().containsKey(order.branch())
                && Streams.stream(SnapshotUtil.ancestorsOf(
                                table.snapshot(order.branch()).snapshotId(), table::snapshot))
                        .anyMatch(snapshot -> Shown.nameOf(snapshot).equals(order.name() + ".0"));
    }

    private void look(Writer writer) {
        Object definition = Shown.definitionOf(writer.table);
        if (writer.promised != null) {
            assertThat(definition)
                    .as("a table object that had no cause to move")
                    .isEqualTo(writer.promised);
        }
        writer.promised = definition;
    }

    /** The version that a writer's table object shows. One that can no longer be read costs the writer a restart. */
    private int usableVersion(Writer writer) {
        look(writer);
        Shown shown = Shown.by(writer.table);
        look(writer);
        int version = reference.versionOf(shown);
        if (version < 0 && hasExpiredSince(writer.floor) && writer.client != Client.STOCK) {
            // Our client may fetch a version's history late, and it then lacks what has expired since.
            version = reference.versionOf(shown.definition(), shown.refs());
        }
        assertThat(version)
                .as("the version that shows %s, with all of the writer's own commits", shown)
                .isGreaterThanOrEqualTo(writer.floor);
        if (random.nextInt(4) == 0 && writer.client != Client.STOCK) {
            Shown shipped = Shown.by(SerializableTable.copyOf(writer.table));
            assertThat(List.of(shipped.definition(), shipped.refs()))
                    .as("a copy for the engine's workers")
                    .isEqualTo(List.of(shown.definition(), shown.refs()));
        }
        if (hasExpiredSince(version)) {
            restart(writer);
            return reference.latest();
        }
        writer.floor = version;
        return version;
    }

    private boolean hasExpiredSince(int version) {
        return !reference
                .shown(reference.latest())
                .history()
                .containsAll(reference.shown(version).history());
    }

    private void restart(Writer writer) {
        writer.table = writer.catalog.loadTable(name);
        writer.floor = reference.latest();
        writer.promised = null;
    }

    private void compareVerdicts(Run run) {
        story.add("  %s: %s".formatted(run.order.name(), run.actual.verdict()));
        if ((run.actual.failure == null) != (run.expected.failure == null)) {
            if (hasTrippedOverItself(run.expected.failure)) {
                var _ = auditWaybill();
                abort("The reference has failed, and can judge no further");
            }
            throw new AssertionError(
                    "On the reference: " + run.expected.verdict(),
                    run.actual.failure == null ? run.expected.failure : run.actual.failure);
        }
    }

    /** Iceberg's library crashes on some changes of a partition under a commit, and lands some files without a spec. */
    private boolean hasTrippedOverItself(RuntimeException failure) {
        if (failure != null) {
            return failure instanceof NullPointerException
                    || String.valueOf(failure.getMessage()).matches("(?s).*(Wrong class|Cannot set last added).*");
        }
        Table table = reference.at(reference.latest());
        return Streams.stream(table.snapshots())
                .flatMap(snapshot -> snapshot.allManifests(table.io()).stream())
                .anyMatch(manifest -> !table.specs().containsKey(manifest.partitionSpecId()));
    }

    private void compareTables() {
        Object rows = auditWaybill();
        Shown shown = Shown.by(observed);
        reference.ignoreEmptySpecsMissingFrom(shown);
        assertThat(reference.comparable(shown)).isEqualTo(reference.shown(reference.latest()));
        assertThat(rows).isEqualTo(referenceAudit.rows(reference.at(reference.latest())));
    }

    /** Checks what needs no reference, and returns the rows. */
    private Object auditWaybill() {
        observed.refresh();
        assertThat(audit.missingFiles(observed)).as("live files that are gone").isEmpty();
        Object rows = audit.rows(observed);
        // The reference may: Iceberg's client can give two rows one id when it builds a commit again.
        assertThat(audit.hasSeenRowIdTwice).as("a row id is given twice").isFalse();
        return rows;
    }

    private Attempt attempt(Writer writer, Order order, UUID key, String filePrefix) {
        Table table = key == null ? writer.table : ((WaybillTable) writer.table).under(Commit.resume(key));
        Job job = new Job(order, table, observed.location() + "/data/" + filePrefix, false);
        return new Attempt(job, writer.catalog, writer.client == Client.IMPATIENT);
    }

    private Attempt attemptOnReference(Order order, Table table) {
        return new Attempt(new Job(order, table, table.location() + "/data/", true), reference.catalog, false);
    }

    private String describe(Writer writer) {
        return writer.client + " writer " + writers.indexOf(writer);
    }

    /** A job on one side. */
    private final class Attempt {
        final int base = reference.latest();
        RuntimeException failure;
        boolean isOver;
        private final Job job;
        private final boolean insists;
        private Runnable commit;

        /** @param insists whether it commits again after an unknown outcome */
        Attempt(Job job, Catalog catalog, boolean insists) {
            this.job = job;
            this.insists = insists;
            try {
                commit = job.prepare(catalog, name);
            } catch (RuntimeException e) {
                end(e);
            }
        }

        void commit() {
            for (int tries = 1; !isOver; tries++) {
                try {
                    commit.run();
                    end(null);
                } catch (CommitStateUnknownException e) {
                    if (!insists || tries == 10) {
                        throw e;
                    }
                } catch (NotFoundException e) {
                    // An expiry that has landed fails like this if a rival's clean-up gets ahead of its own.
                    end(job.kind() == Kind.EXPIRE ? null : e);
                } catch (RuntimeException e) {
                    end(e);
                }
            }
        }

        /** As Spark does, it deletes its files when the exception says that it may. */
        void end(RuntimeException thrown) {
            isOver = true;
            failure = thrown;
            if (thrown instanceof CleanableFailure) {
                job.rows.deleteWritten();
            }
        }

        String verdict() {
            return failure == null ? "done" : failure.toString();
        }
    }
}
