package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.Waits;
import io.waybill.ledger.Family;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.Rows;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.QuietRows;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One table on one node: its newest committed version, and the undecided steps that are queued on top of it. A lane has
 * no thread of its own. Requests build their steps one at a time ({@link Builds}), and each step settles or
 * abandons its own link once it has the log's verdict.
 *
 * <p>The queued versions form one unbroken chain, each built on the one before it, and the committed version never goes
 * back. A lane serves only speed: if it is out of date, the log finds the commands that were built on it stale.
 */
final class Lane {
    static final int MAX_UNDECIDED = 256;

    final QueueSlots slots;
    final Metronome metronome;
    final LoadPredictor loads = new LoadPredictor();
    final QueueTimeout.History timeouts = new QueueTimeout.History();

    private final long tableId;
    private final Ledger ledger;
    private final Consumer<Lane> onResize;
    private final List<Link> undecided = new ArrayList<>();
    private final QuietRows quiet = new QuietRows();
    private final int familyOfHead;
    private volatile @Nullable TableState committed;
    private volatile Check lastCheck = new Check(Rows.NO_STAMP, 0);

    /**
     * Rises whenever queued versions are abandoned, which shows that a tip from before may no longer be in the chain.
     */
    private long generation;

    /** How many steps have ever joined, also those that left at once. */
    private long joined;

    /** It shares the committed version's history, and goes with that version. */
    volatile Pipeline.@Nullable Rendered rendered;

    private volatile long weight = 1024;

    /** A step's part in this lane. A refusal leaves the table as it was, and has no edits. */
    record Link(Step step, @Nullable TableState table, Overlay.@Nullable Edits edits) {}

    /** A version was found to be no older than the head, which was read after its family had this stamp. */
    private record Check(long stamp, long version) {}

    /** What the next step builds on. */
    record Tip(
            @Nullable TableState table,
            Overlay rows,
            @Nullable Step after,
            long generation,
            long joined) {}

    Lane(long tableId, Ledger ledger, Waits waits, Consumer<Lane> onResize) {
        this.slots = new QueueSlots(MAX_UNDECIDED, waits);
        this.metronome = new Metronome(waits);
        this.tableId = tableId;
        this.familyOfHead = Family.of(RowKind.HEAD.of(tableId).pack());
        this.ledger = ledger;
        this.onResize = onResize;
    }

    long tableId() {
        return tableId;
    }

    long weight() {
        return weight;
    }

    /**
     * A committed version that is at least as new as this node's rows, or null if there is no such table. Finding that the one
     * in memory will do takes no lock, so an event loop never waits for a thread that reads the table.
     */
    @Nullable
    TableState committed() {
        Rows rows = ledger.rows();
        long stamp = rows.stamp(familyOfHead);
        TableState known = committed;
        long version = known == null ? 0 : known.head().version();
        // The version counts too, since the table may have been erased before a step that landed put it here.
        Check last = lastCheck;
        if (stamp == last.stamp && version == last.version && stamp != Rows.NO_STAMP) {
            return known;
        }
        Head head = Head.read(rows, tableId);
        if (head == null ? known != null : version < head.version()) {
            NonBlocking.leave();
            return catchUp(stamp, head);
        }
        lastCheck = new Check(stamp, version);
        return known;
    }

    private synchronized @Nullable TableState catchUp(long stamp, @Nullable Head head) {
        TableState known = committed;
        if (head == null) {
            // It was read without the lock, so the table may just have been created.
            committed = Head.read(ledger.rows(), tableId) == null ? null : known;
            return null;
        }
        if (known == null || known.head().version() < head.version()) {
            advance(undecided.stream()
                    .map(Link::table)
                    .filter(table -> table != null && table.head().isSameVersion(head))
                    .findFirst()
                    .orElseGet(() -> TableState.read(ledger, tableId, known, this::reweigh)));
        }
        lastCheck = new Check(stamp, committed == null ? 0 : committed.head().version());
        return committed;
    }

    /** The committed version in memory, or 0. */
    synchronized long cachedVersion() {
        return committed == null ? 0 : committed.head().version();
    }

    synchronized Tip tip() {
        shedHistory();
        // A refusal's table does not count: if it is out of date, refusals would hand it on to each other for ever.
        List<Overlay.Edits> edits = new ArrayList<>(undecided.size());
        TableState newest = null;
        for (Link link : undecided) {
            if (link.edits != null) {
                edits.add(link.edits);
                newest = link.table;
            }
        }
        return new Tip(
                edits.isEmpty() ? committed() : newest,
                new Overlay(quiet.over(ledger.rows()), edits),
                undecided.isEmpty() ? null : undecided.getLast().step,
                generation,
                joined);
    }

    synchronized boolean hasBeenJoinedSince(Tip tip) {
        return joined != tip.joined;
    }

    /** Whether the newest version, queued or committed, is still this one. */
    boolean endsAt(Head base) {
        TableState newest = tip().table();
        return (newest == null ? Head.NONE : newest.head()).isSameVersion(base);
    }

    Draft draft(Tip tip, long stamp) {
        return new Draft(tableId, tip.table, tip.rows, stamp, ledger.now());
    }

    /** A draft to look at, on a committed version. */
    Draft draftOn(TableState table) {
        return new Draft(tableId, table, new Overlay(quiet.over(ledger.rows()), List.of()), 0, ledger.now());
    }

    void readQuietRows() {
        quiet.readAhead(ledger.rows(), tableId);
    }

    /**
     * The first queued step that gives the table a metadata file after a version. The queue may still hold older ones:
     * a step leaves it only once its thread has heard the verdict, and another node may have committed since.
     */
    synchronized @Nullable Link nextWithFile(long afterVersion) {
        return undecided.stream()
                .filter(link -> link.edits != null
                        && requireNonNull(link.table).head().file() != null
                        && link.table.head().version() > afterVersion)
                .findFirst()
                .orElse(null);
    }

    /**
     * Queues a link, unless versions were abandoned while its step was built. Such a step goes to the log alone, since
     * a gap in the chain would show the next step a version without the rows that belong to it.
     */
    synchronized void enqueue(Link link, Tip builtOn) {
        joined++;
        if (builtOn.generation == generation) {
            undecided.add(link);
        }
    }

    /** Takes a link that has landed out of the queue, with all before it, since those are decided too. */
    synchronized void settle(Link link) {
        undecided.subList(0, indexOf(link) + 1).clear();
        advance(link.table);
    }

    /**
     * Takes a link that did not land out of the queue. If it made a version, all behind it goes too, being built on
     * that.
     */
    synchronized void abandon(Link link) {
        int index = indexOf(link);
        if (index >= 0 && link.edits == null) {
            undecided.remove(index);
        } else {
            abandonFrom(link);
        }
    }

    /** Takes a link out of the queue, with all behind it. */
    synchronized void abandonFrom(Link link) {
        int index = indexOf(link);
        if (index >= 0) {
            undecided.subList(index, undecided.size()).clear();
            generation++;
        }
    }

    /**
     * Keeps a table with a window from growing in memory with each commit. A hot table's queue is never empty, so the
     * queued versions shed too, and hand their lists on.
     */
    private void shedHistory() {
        if (committed == null || !committed.hasHistoryToShed()) {
            return;
        }
        Head known = committed.head();
        committed = committed.shed(ledger, known, this::reweigh);
        rendered = null;
        reweigh();
        // The first link was built on a committed version. If another node has gone past that, the queue is doomed
        // anyway.
        if (undecided.stream()
                .filter(link -> link.edits != null)
                .allMatch(link -> requireNonNull(link.table).head().version() > known.version())) {
            undecided.replaceAll(link -> link.edits == null
                    ? link
                    : new Link(link.step, requireNonNull(link.table).shed(ledger, known, this::reweigh), link.edits));
        }
    }

    private int indexOf(Link link) {
        for (int i = 0; i < undecided.size(); i++) {
            if (undecided.get(i).step.equals(link.step)) {
                return i;
            }
        }
        return -1;
    }

    private void advance(@Nullable TableState table) {
        if (table == null
                || (committed != null
                        && committed.head().version() >= table.head().version())) {
            return;
        }
        committed = table;
        rendered = null;
        reweigh();
    }

    private synchronized void reweigh() {
        long now = committed == null ? weight : committed.weight() + QuietRows.WEIGHT;
        if (Math.abs(now - weight) > weight / 4) {
            weight = now;
            onResize.accept(this);
        }
    }
}
