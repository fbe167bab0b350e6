package io.waybill.upkeep;

import static com.google.common.collect.Comparators.max;
import static io.waybill.client.compaction.Plan.sequenceOf;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import io.waybill.client.TableUpkeep;
import io.waybill.client.TableUpkeep.Ready;
import io.waybill.client.compaction.Plan;
import io.waybill.client.compaction.Survey;
import io.waybill.client.compaction.Tally;
import io.waybill.protocol.Finding;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One round on one table, under its lease: a plan, the rewriting of its groups, a wait for the turn, and one commit. */
final class Visit {
    private static final Logger LOG = LoggerFactory.getLogger(Visit.class);

    /** No group begins later, so that a large table takes turns with the others and a kill loses little. */
    private static final Duration LONGEST_ROUND = Duration.ofSeconds(60);

    private static final Duration SHORTEST_TOP_UP_PAUSE = Duration.ofSeconds(5);

    /** A visit holds memory while it waits. It outlasts a pause of Waybill's client, and all of the owner's patience. */
    private static final Duration USUAL_WAIT = Duration.ofMinutes(20);

    private static final int STATEMENTS_PER_WAIT = 10;

    private static final int MAX_GROUP_FILES = 2000;

    /** After so many, deletes that come several times a second must wait for the commit. */
    private static final int POLITE_TRIES = 2;

    private static final int MAX_TRIES = 6;
    private static final int MAX_SPURNED = 10_000;

    /** How a visit ended. The word is that of the table's last run. */
    enum Outcome {
        /** Nothing was worth doing, or nothing may be done yet. It is not recorded. */
        IDLE("idle"),
        DONE("done"),
        /** It landed, and left work for the next round. */
        MORE("more to do"),
        LOST("lost"),
        LEFT_ALONE("left alone"),
        FAILED("failed");

        final String word;

        Outcome(String word) {
            this.word = word;
        }
    }

    private final Supplier<Table> loader;
    private final HeldLease lease;
    private final TableUpkeep.Lease terms;
    private final Resources resources;
    private final Map<String, String> spurned;

    private final List<Rewritten> prepared = new ArrayList<>();
    private final Set<String> taken = new HashSet<>();
    private boolean movesSettled;

    /** That of the newest snapshot from which a group was read. */
    private long readSequence;

    /** How many of the process's {@link Resources#files} it holds. */
    private int held;

    private Tally tally = Tally.NONE;
    private TableUpkeep.@Nullable Erased erased;
    private Outcome outcome = Outcome.IDLE;
    private String reason = "";
    private Duration preparation = Duration.ZERO;

    /**
     * @param loader gives a new object of the table at each call
     * @param spurned the files that earlier visits could not rewrite, and why. This one adds to them
     */
    Visit(
            Supplier<Table> loader,
            HeldLease lease,
            TableUpkeep.Lease terms,
            Resources resources,
            Map<String, String> spurned) {
        this.loader = loader;
        this.lease = lease;
        this.terms = terms;
        this.resources = resources;
        this.spurned = spurned;
    }

    Outcome run() throws InterruptedException {
        try {
            rewriteFiles();
            mergeManifests();
        } catch (IOException | RuntimeException e) {
            blame(e);
        }
        return outcome;
    }

    /** What to record of it, if anything. */
    TableUpkeep.@Nullable Run report() {
        return outcome == Outcome.IDLE
                ? null
                : new TableUpkeep.Run(outcome.word, (reason.isEmpty() ? "" : reason + "; ") + tally, erased);
    }

    boolean hasLanded() {
        return tally.dataFilesRemoved() > 0;
    }

    /** How long it took to be ready for its turn. */
    Duration preparation() {
        return preparation;
    }

    private void rewriteFiles() throws IOException, InterruptedException {
        long start = System.nanoTime();
        Table table = loader.get();
        Snapshot snapshot = table.currentSnapshot();
        if (snapshot == null) {
            return;
        }
        int room = roomFor(snapshot);
        resources.files.acquire(room);
        held = room;
        try {
            prepare(Survey.of(table, snapshot, rulesFor(table), resources.filesPerRound), start);
            preparation = Duration.ofNanos(System.nanoTime() - start);
            commit(table);
        } finally {
            resources.files.release(held);
            discard(table, prepared);
        }
    }

    private void prepare(Survey survey, long start) throws IOException, InterruptedException {
        if (terms.eraseThrough() >= 0 && !hasErasedRows(survey)) {
            finishErasure(survey);
        }
        if (!survey.isWorthwhile() && !hasErasedRows(survey)) {
            survey.recordWhatIsLeft();
        } else if (!survey.plan().groups().isEmpty()) {
            rewrite(survey, start);
        }
    }

    /** An equality delete holds the keys of its rows, so it counts too. */
    private boolean hasErasedRows(Survey survey) {
        return survey.hasFileThatMustMove() || survey.oldestDeletes() <= terms.eraseThrough();
    }

    /** No file has an erased row any more, but manifests may still have those files' bounds. */
    private void finishErasure(Survey survey) throws IOException {
        Snapshot clean = survey.snapshot();
        List<ManifestFile> marked = Tombstones.manifestsWith(survey.table(), clean);
        if (!marked.isEmpty()) {
            if (!rewriteManifests(marked.size(), () -> Tombstones.drop(loader.get(), marked))) {
                return;
            }
            // Main may have gone anywhere meanwhile. Newer tombstones are of files without such rows.
            Table table = loader.get();
            clean = table.currentSnapshot();
            if (clean == null
                    || hasErasedRows(Survey.of(table, clean, rulesFor(table), 1))
                    || Tombstones.manifestsWith(table, clean).stream()
                            .anyMatch(it ->
                                    it.sequenceNumber() <= survey.snapshot().sequenceNumber())) {
                return;
            }
        }
        erased = new TableUpkeep.Erased(terms.eraseThrough(), clean.snapshotId());
        end(Outcome.DONE, "");
    }

    /** A survey holds some of a snapshot's data files, and all of its delete files. */
    private int roomFor(Snapshot snapshot) {
        long data = Finding.number(snapshot.summary(), SnapshotSummary.TOTAL_DATA_FILES_PROP, Long.MAX_VALUE);
        long deletes = Finding.number(snapshot.summary(), SnapshotSummary.TOTAL_DELETE_FILES_PROP, 0);
        if (deletes > resources.maxDeleteFiles) {
            throw new LeftAlone("The table has %,d delete files%s".formatted(deletes, LeftAlone.TOO_LARGE));
        }
        return Math.clamp(data, 1, resources.filesPerRound) + (int) Math.max(0, deletes);
    }

    /** While it waits, a visit holds only the files of its groups. */
    private void giveBackRoom() {
        int surplus = Math.max(0, held - taken.size());
        held -= surplus;
        resources.files.release(surplus);
    }

    /**
     * Statements mostly change rows that have settled. So while the table is in use, a round takes only the small files that
     * writers added, and the others wait for a rare one.
     */
    private Plan.Rules rulesFor(Table table) {
        long target = Survey.targetBytes(table);
        return new Plan.Rules(
                target,
                MAX_GROUP_FILES,
                Long.MAX_VALUE,
                task -> !taken.contains(task.file().location())
                        && canRewrite(table, task)
                        && (terms.mayMoveSettled() || terms.eraseThrough() >= 0 || !isSettled(table, task)),
                // It goes by the data file, since a later deletion vector takes over the rows of an earlier one.
                task -> !task.deletes().isEmpty() && sequenceOf(task.file()) <= terms.eraseThrough());
    }

    private static boolean isSettled(Table table, FileScanTask task) {
        Long added = task.file().fileSequenceNumber();
        return (added != null && added > sequenceOf(task.file()))
                || !Plan.isSmall(task.length(), Survey.targetBytes(table));
    }

    private boolean canRewrite(Table table, FileScanTask task) {
        DataFile file = task.file();
        String why = Rewriter.canWrite(table, requireNonNull(table.specs().get(file.specId())))
                ? spurned.get(file.location())
                : "Its partition spec has a dropped column, so only the Spark job can rewrite it";
        if (why != null) {
            end(Outcome.LEFT_ALONE, file.location() + ": " + why);
        }
        return why == null;
    }

    /** Groups are drawn at random, so that none that fails holds up the rest. */
    private void rewrite(Survey survey, long start) throws InterruptedException {
        Rewriter rewriter = new Rewriter(survey.table(), survey.snapshot(), resources.share);
        List<List<FileScanTask>> groups = new ArrayList<>(survey.plan().groups());
        Collections.shuffle(groups);
        readSequence = survey.snapshot().sequenceNumber();
        int files = groups.stream().mapToInt(List::size).sum();
        AtomicInteger done = new AtomicInteger();
        Runnable onFile = () ->
                lease.progress("rewritten %d of %d files".formatted(Math.min(files, done.incrementAndGet()), files));

        CompletionService<@Nullable Rewritten> work = new ExecutorCompletionService<>(resources.rewriters);
        int begun = 0;
        for (int ended = 0; ; ended++) {
            while (begun < Math.min(groups.size(), ended + resources.threads) && (ended == 0 || !isLate(start))) {
                List<FileScanTask> group = groups.get(begun++);
                for (FileScanTask task : group) {
                    taken.add(task.file().location());
                    movesSettled |= isSettled(survey.table(), task);
                }
                var _ = work.submit(() -> rewriter.rewrite(group, onFile, this::spurn));
            }
            if (ended == begun) {
                break;
            }
            try {
                Stream.ofNullable(work.take().get()).forEach(prepared::add);
            } catch (ExecutionException e) {
                blame(requireNonNull(e.getCause()));
            }
        }
        end(begun == groups.size() && survey.isWhole() ? Outcome.DONE : Outcome.MORE, "");
    }

    private static boolean isLate(long start) {
        return System.nanoTime() - start > LONGEST_ROUND.toNanos();
    }

    private void commit(Table planned) throws IOException, InterruptedException {
        Duration statement = terms.longestStatement();
        Duration topUpPause =
                max(SHORTEST_TOP_UP_PAUSE, statement.multipliedBy(2).dividedBy(3));
        Duration longest = max(USUAL_WAIT, statement.multipliedBy(STATEMENTS_PER_WAIT));
        long start = System.nanoTime();
        for (int tries = 0; !prepared.isEmpty(); ) {
            giveBackRoom();
            switch (lease.awaitTurn(new Ready(movesSettled, tries >= POLITE_TRIES), topUpPause)) {
                case BEGUN -> tryCommit(planned, ++tries);
                case NEVER -> {
                    end(Outcome.LOST, "The table no longer asks for upkeep");
                    return;
                }
                case NOT_YET -> {
                    if (System.nanoTime() - start > longest.toNanos()) {
                        end(Outcome.LOST, "It had no turn for " + longest.toMinutes() + " minutes");
                        return;
                    }
                    topUp(planned);
                }
            }
        }
    }

    /**
     * Adds the files that have come during a long wait, which would otherwise wait as long again. All outputs of a commit get one
     * sequence number, so that works only while no equality delete has come too. Nor may an erasure have been asked for, which
     * would take files of that number for clean.
     */
    private void topUp(Table planned) throws IOException, InterruptedException {
        long start = System.nanoTime();
        Table table = loader.get();
        Snapshot snapshot = table.currentSnapshot();
        if (snapshot == null || !table.uuid().equals(planned.uuid()) || snapshot.sequenceNumber() < readSequence) {
            return;
        }
        int room = roomFor(snapshot);
        if (resources.files.tryAcquire(room)) {
            held += room;
            Survey survey = Survey.of(table, snapshot, rulesFor(table), resources.filesPerRound);
            int files = survey.plan().groups().stream().mapToInt(List::size).sum();
            if (survey.newestKeys() <= readSequence
                    && files >= Finding.FILES_THRESHOLD
                    && files + taken.size() <= resources.filesPerRound
                    && lease.eraseThrough() < readSequence) {
                rewrite(survey, start);
            }
        }
    }

    private void tryCommit(Table planned, int tries) throws IOException {
        Table table = loader.get();
        Snapshot head = table.currentSnapshot();
        if (head == null || !table.uuid().equals(planned.uuid())) {
            throw new IllegalStateException("The table has been replaced");
        }
        List<Rewritten> sent = List.copyOf(prepared);
        Swap swap = new Swap(table, head, readSequence, sent);
        // From here on the files may be live, unless the failure says otherwise.
        prepared.clear();
        try {
            tally = tally.plus(swap.commit());
        } catch (RuntimeException e) {
            if (!Survey.isConflict(e)) {
                throw e;
            }
            prepared.addAll(sent);
            if (tries == MAX_TRIES) {
                throw e;
            }
            return;
        }
        discard(planned, swap.lost());
        if (!swap.lost().isEmpty()) {
            end(hasLanded() ? Outcome.MORE : Outcome.LOST, "");
        }
    }

    /** On a managed table this deletes nothing, and the files are orphans. */
    private static void discard(Table table, List<Rewritten> groups) {
        for (Rewritten group : groups) {
            if (group.output() != null) {
                table.io().deleteFile(group.output().location());
            }
        }
    }

    private void mergeManifests() throws IOException {
        Table table = loader.get();
        var small = Survey.smallManifests(table).values().stream()
                .flatMap(Set::stream)
                .filter(manifest -> manifest.content() == ManifestContent.DATA)
                .collect(toSet());
        if (small.size() >= Finding.MANIFESTS_THRESHOLD / 2) {
            RewriteManifests update = table.rewriteManifests().clusterBy(_ -> 0).rewriteIf(small::contains);
            var _ = rewriteManifests(small.size(), update::commit);
        }
    }

    private interface Commit {
        void run() throws IOException;
    }

    /** Returns whether it landed. It takes no turn, since it removes no data file. */
    private boolean rewriteManifests(int count, Commit commit) throws IOException {
        try {
            commit.run();
        } catch (RuntimeException e) {
            if (!Survey.isConflict(e)) {
                throw e;
            }
            tally = tally.plus(Tally.ofConflicts(1));
            return false;
        }
        tally = tally.plus(Tally.ofManifests(count));
        end(Outcome.DONE, "");
        return true;
    }

    private void spurn(String file, String why) {
        if (spurned.size() < MAX_SPURNED) {
            spurned.put(file, why);
        }
        end(Outcome.LEFT_ALONE, file + ": " + why);
    }

    private void blame(Throwable failure) {
        if (failure instanceof LeftAlone) {
            end(Outcome.LEFT_ALONE, String.valueOf(failure.getMessage()));
        } else {
            Throwables.throwIfInstanceOf(failure, VirtualMachineError.class);
            LOG.warn("A visit failed", failure);
            end(Outcome.FAILED, failure.toString());
        }
    }

    /** The worst outcome counts, with its first reason. */
    private synchronized void end(Outcome other, String why) {
        if (other.compareTo(outcome) > 0) {
            outcome = other;
            reason = why;
        }
    }
}
