package io.waybill.catalog.upkeep;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.upkeep.UpkeepRow.Run;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.CollectorRows.Enrolment;
import io.waybill.tables.cleanup.Leftovers;
import io.waybill.tables.cleanup.OrphanSearch;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Ancestry;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.Roots;
import io.waybill.tables.state.Uncollected;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * Says how far a table's last {@link Erasure} has got. Upkeep rewrites the files that hold deleted rows, the snapshots that still name
 * those files expire, and the {@link Collector} deletes them. Each stage is read from the rows, and none is assumed from the time.
 * Those rows are the collector's own account, so "gone" also takes a listing of storage that shows no {@link Leftovers}.
 */
public final class ErasureReport {
    private static final int PAGE = 1000;
    private static final int MAX_LEFTOVERS = 100;

    /** Each may read a row for every snapshot that has expired in the last two days, and list all of a table's files. */
    private static final int AT_ONCE = 2;

    /** The rounds of expiry and of the collector, and their batches. */
    private static final Duration SLACK = Duration.ofMinutes(15);

    /** By how much storage's clock may be ahead of the ledger's. */
    private static final Duration SKEW = Duration.ofMinutes(1);

    /** Longer than a round's usual wait for its turn and a table's longest rest together. */
    private static final Duration SILENCE = Duration.ofHours(1);

    /** The outcomes of a run that the next is unlikely to better. */
    private static final Set<String> STUCK = Set.of("left alone", "failed");

    private static final String ASK_AGAIN = "ask for the erasure again";

    private final Ledger ledger;
    private final Collector collector;
    private final Semaphore room = new Semaphore(AT_ONCE);

    ErasureReport(Ledger ledger, Collector collector) {
        this.ledger = ledger;
        this.collector = collector;
    }

    public Reply of(Request request) {
        Collector.Subject subject = collector.find(request.table());
        Long id = subject != null
                ? Long.valueOf(subject.table().id())
                : Names.tableId(ledger.rows().get(Names.key(request.table())));
        if (id == null) {
            throw Names.noSuchTable(request.table());
        }
        UpkeepRow row = UpkeepRow.read(ledger.rows(), id);
        Erasure erasure = row.erasure();
        ObjectNode report = JsonUtil.mapper().createObjectNode();
        if (erasure == null) {
            return Reply.json(report.put("stage", "none"));
        }
        report.put("asked-at-ms", erasure.askedAtMillis());
        report.put("stage", erasure.isRewritten() ? "expiring" : "rewriting");
        if (erasure.isRewritten()) {
            report.put("rewritten-at-ms", erasure.rewrittenAtMillis());
        }
        String obstacle = subject == null
                ? "The catalog deletes none of the table's files. Set waybill.managed=true, and do not set gc.enabled=false"
                : describe(subject, erasure, row.lastRun(), report);
        return Reply.json(obstacle == null ? report : report.put("obstacle", obstacle));
    }

    /** Returns what keeps the files, if anything does. */
    private @Nullable String describe(
            Collector.Subject subject, Erasure erasure, @Nullable Run run, ObjectNode report) {
        report.put("deletes-orphans", subject.property(OrphanSearch.AGE) != null);
        Enrolment enrolment = subject.rows().enrolment();
        if (enrolment != null) {
            report.put("managed-since-ms", enrolment.sinceMillis());
        }
        List<String> directories = collector.directories(subject.named());
        if (directories == null || directories.isEmpty()) {
            return "The catalog may not delete the table's files now. 'waybill table garbage' says why";
        }
        if (erasure.isOvertaken(ledger.rows(), subject.table().id())) {
            report.put("stage", "rewriting");
            return "A commit from before the request has been cherry-picked since, and may have deleted rows. So "
                    + ASK_AGAIN;
        }
        if (!erasure.isRewritten()) {
            String obstacle = obstacleToRewriting(subject, erasure, run);
            return obstacle != null ? obstacle : dueTime(subject, ledger.now(), "", report);
        }
        if (!room.tryAcquire()) {
            throw new Refusal(Problem.OVERLOADED, "The node is already looking at " + AT_ONCE + " erasures");
        }
        try {
            return followFiles(subject, erasure, directories, report);
        } finally {
            room.release();
        }
    }

    private @Nullable String obstacleToRewriting(Collector.Subject subject, Erasure erasure, @Nullable Run run) {
        if (!Boolean.parseBoolean(subject.property(Profile.UPKEEP))) {
            return "Only upkeep erases rows. Set " + Profile.UPKEEP + "=true on the table";
        }
        long heardAt = erasure.askedAtMillis();
        if (run != null && run.atMillis() >= heardAt) {
            if (STUCK.contains(run.outcome())) {
                return "Upkeep's last run ended as '%s': %s".formatted(run.outcome(), run.detail());
            }
            heardAt = run.atMillis();
        }
        return ledger.now() - heardAt > SILENCE.toMillis()
                ? "Upkeep has ended no run on the table for an hour. 'waybill upkeep status' shows whether it runs, and any pause"
                : null;
    }

    private @Nullable String followFiles(
            Collector.Subject subject, Erasure erasure, List<String> directories, ObjectNode report) {
        // Whatever expires meanwhile gets a row, so those are read last.
        Roots roots = new Roots(ledger, subject.table().id(), PAGE);
        Holders holders = ledger.read(rows -> holdersOf(subject, rows, erasure));
        if (holders.refs.contains(SnapshotRef.MAIN_BRANCH)) {
            report.put("stage", "rewriting");
            return "Main has been moved to a snapshot that may have them, by a rollback or a publication. So "
                    + ASK_AGAIN;
        }
        if (!holders.refs.isEmpty()) {
            return "The tag or branch %s may have them, since upkeep rewrites only main. Drop it, or publish it and %s"
                    .formatted(holders.refs.getFirst(), ASK_AGAIN);
        }
        if (retainsUnclean(subject, erasure, roots, holders.lastSerial)) {
            String cause =
                    "history.expire.min-snapshots-to-keep, a branch's own retention or a sink keeps older snapshots";
            return dueTime(subject, erasure.rewrittenAtMillis(), cause, report);
        }
        report.put("stage", "deleting");
        String metadata = metadataOf(subject);
        if (roots.removed(0).flatMap(List::stream).anyMatch(row -> mayHoldRows(row, erasure, holders, metadata))) {
            return dueTime(
                    subject, erasure.rewrittenAtMillis(), "'waybill table garbage' says what keeps the files", report);
        }
        String doubt = doubtAtTheEnd(subject, erasure, directories, report);
        if (doubt == null) {
            report.put("stage", "gone");
        }
        return doubt;
    }

    /** Gives the time by which the files go. Once that has passed, it returns the likely cause. */
    private @Nullable String dueTime(Collector.Subject subject, long rewrittenAt, String cause, ObjectNode report) {
        Retention retention = subject.managed().retention(subject.table().definition());
        if (retention == null) {
            return "The table's snapshots do not expire";
        }
        long wait = Math.min(retention.maxAgeMillis(), Long.MAX_VALUE / 2) + collector.longestStay(subject);
        long due = rewrittenAt + wait + SLACK.toMillis();
        if (due < ledger.now()) {
            return "They are overdue, unless a tag or branch held them until lately: " + cause;
        }
        report.put("due-at-ms", due);
        return null;
    }

    private @Nullable String doubtAtTheEnd(
            Collector.Subject subject, Erasure erasure, List<String> directories, ObjectNode report) {
        if (erasure.askedAtSerial() == Erasure.UNRECORDED) {
            return "Release 0.6.0 may have handled the request, and overlooked branches and cherry-picks. So "
                    + ASK_AGAIN;
        }
        for (String used : Footprint.directories(ledger.rows(), subject.table().id())) {
            if (directories.stream().noneMatch(own -> Locations.isUnder(own, used + "/file"))) {
                return "The table has had files in " + used + ", where the catalog deletes none. Delete those yourself";
            }
        }
        Leftovers leftovers = collector.leftovers(subject, directories);
        if (!leftovers.canBeListed()) {
            return "The catalog cannot list the table's directories, so it cannot tell whether files have stayed. Let nodes list";
        }
        // A job that had read the rows may write them for as long as a query may last. A restore may have copied any
        // file anew.
        long lastCopy = Math.max(erasure.rewrittenAtMillis() + subject.grace().millis(), Gap.endOf(ledger));
        List<String> files = leftovers.writtenBy(lastCopy + SKEW.toMillis(), MAX_LEFTOVERS);
        if (files.isEmpty()) {
            return ledger.hasReplica()
                    ? "Their files have left this region's storage, but a standby's replica takes no deletions. Delete there what"
                            + " this region lacks. If the standby is no more, delete _waybill/marks/probes/standby too"
                    : null;
        }
        files.forEach(report.putArray("leftovers")::add);
        return "Files that no snapshot names may have them, such as %s. Delete those unless a job may yet commit them, or set %s"
                        .formatted(files.getFirst(), OrphanSearch.AGE)
                + " for those that came while the table was managed";
    }

    /**
     * @param lastSerial that of the last snapshot which may name a file with an erased row
     * @param refs those that are at such a snapshot
     */
    private record Holders(long lastSerial, List<String> refs) {}

    private static Holders holdersOf(Collector.Subject subject, Rows rows, Erasure erasure) {
        Ancestry ancestry = subject.table().lineage(rows).ancestry();
        return new Holders(
                erasure.lastUnclean(ancestry, rows),
                subject.table().refs().entrySet().stream()
                        .filter(ref -> !erasure.isClean(ref.getValue().snapshotId(), ancestry))
                        .map(Map.Entry::getKey)
                        .toList());
    }

    /** An idle main's head stays for good, and may be older than a branch that has been dropped. */
    private boolean retainsUnclean(Collector.Subject subject, Erasure erasure, Roots roots, long lastSerial) {
        Ancestry ancestry = subject.table().lineage(ledger.rows()).ancestry();
        return roots.retained(0, roots.current().head().version())
                .flatMap(List::stream)
                .takeWhile(snapshot -> snapshot.serial() <= lastSerial)
                .anyMatch(snapshot -> !erasure.isClean(snapshot.id(), ancestry));
    }

    /** A file that storage would not delete has a row of its own, as do the lists and manifests that a rebase replaced. */
    private static boolean mayHoldRows(Uncollected row, Erasure erasure, Holders holders, String metadata) {
        return row.snapshot() != null
                ? row.snapshot().serial() <= holders.lastSerial
                        && row.snapshot().serial() != erasure.clean().serial()
                : !Locations.isUnder(metadata, row.file());
    }

    private static String metadataOf(Collector.Subject subject) {
        TableMetadata table = subject.table().definition().metadata();
        return LocationUtil.stripTrailingSlash(table.property(
                TableProperties.WRITE_METADATA_LOCATION,
                LocationUtil.stripTrailingSlash(table.location()) + "/metadata"));
    }
}
