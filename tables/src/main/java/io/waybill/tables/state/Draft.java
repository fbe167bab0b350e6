package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Invariant;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.validity.SnapshotRules;
import io.waybill.tables.validity.Texts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * The next version of a table while a change builds it. The owner makes one for each attempt, under the table's lock,
 * and others to look at that are never proposed. Its edits gather in an {@link Overlay} and reach the ledger only in a
 * command that requires the base version, so a draft that loses changes no row.
 *
 * <p>{@link #finish} completes the version and checks the {@link VersionInvariants}: no counter falls, and no snapshot
 * expires under a ref. A draft keeps the table consistent, and its callers decide what is allowed.
 */
public final class Draft {
    /** A node's clock that is further ahead of the ledger's time is taken for wrong. */
    static final long MAX_CLOCK_LEAD_MILLIS = 15_000;

    /** How far commits that come within one millisecond may push each other's times ahead of the clock, before they are paced. */
    public static final long MAX_BURST_LEAD_MILLIS = 2_000;

    /** Each takes a millisecond of the log, and a request may hold any number. */
    private static final int MAX_LOGGED_STEPS = 8;

    /** Iceberg's readers reject a table whose {@code last-updated-ms} is over a minute before an entry of its logs. */
    private static final long MAX_LOG_LEAD_MILLIS = 59_000;

    /** Far enough from overflow that no later commit gets there by counting. */
    private static final long MAX_COUNTER = 1L << 62;

    private static final int LONG_LOG = 100_000;

    /** In a long log, how far past a snapshot's own version its entries are looked for, unless a row says where. */
    private static final int VERSIONS_SEARCHED = 10_000;

    private final long tableId;
    private final Head base;
    private final long stamp;
    private final long nowMillis;
    private final Overlay rows;
    private final Lineage lineage;
    private final @Nullable Definition baseDefinition;
    private final Map<String, SnapshotRef> baseRefs;
    private final Refs refs;
    private final DraftWindow window;

    /** Whether its head has an {@link Inline} part. */
    private final boolean isPacked;

    private final Set<String> touchedRefs = new LinkedHashSet<>();

    /** By the id of each snapshot that it adds: the time for the snapshot log. */
    private final Map<Long, Long> added = new HashMap<>();

    /** The existing snapshots that main was set to on its way to another such. */
    private final List<Long> passedOver = new ArrayList<>();

    private final Set<Long> expired = new HashSet<>();
    private final Set<String> restsOn = new LinkedHashSet<>();
    private long version;
    private long leastFileNumber;
    private int discarded;
    private DraftLists lists;
    private long timeMillis;
    private @Nullable Definition definition;
    private long definedAt;
    private long lastSequenceNumber;
    private long nextRowId;
    private long snapshotsAdded;
    private long loggedAtMillis;
    private long newestEntryMillis;
    private long adoptedAtMillis;
    private @Nullable SnapshotInfo lastAdded;
    private @Nullable String operation;
    private String principal = "";
    private boolean mainMoved;
    private boolean rebased;
    private boolean blind;
    private boolean mayBackdate = true;
    private @Nullable String adoptedFile;
    private Function<String, List<Lineage>> tablesByUuid = _ -> List.of();
    private Function<Definition, @Nullable Grace> grace = _ -> null;

    /** @param table the version to build on, or null for a new table */
    public Draft(long tableId, @Nullable TableState table, Overlay rows, long stamp, long nowMillis) {
        this.tableId = tableId;
        this.base = table == null ? Head.NONE : table.head();
        this.version = base.version() + 1;
        this.stamp = stamp;
        this.nowMillis = nowMillis;
        this.rows = rows;

        this.isPacked = base.inline() != null
                || FormatLevel.of(rows.get(FormatLevel.key())).packsVersions();
        this.lists = new DraftLists(tableId, version, table, rows, isPacked);
        this.definedAt = base.definedAt();
        this.lastSequenceNumber = base.lastSequenceNumber();
        this.nextRowId = base.nextRowId();
        this.snapshotsAdded = base.snapshotsAdded();
        this.loggedAtMillis = base.loggedAtMillis();
        this.timeMillis = nowMillis;
        this.baseDefinition = table == null ? null : table.definition();
        this.baseRefs = table == null ? Map.of() : table.refs();
        this.refs = new Refs(baseRefs);
        this.lineage = new Lineage(tableId, rows, refs, table);
        this.window =
                new DraftWindow(this, table == null ? null : table.excerpt().get());
        this.definition = baseDefinition;
    }

    public long tableId() {
        return tableId;
    }

    public Head base() {
        return base;
    }

    public boolean isNew() {
        return base.version() == 0;
    }

    /** Tells a new table where to look for those that it may be a copy of. */
    public void findOriginalsBy(Function<String, List<Lineage>> uuid) {
        tablesByUuid = uuid;
    }

    /** The tables that a new one, once it is defined, is a copy of. */
    public List<Lineage> originals() {
        return tablesByUuid.apply(definition().metadata().uuid());
    }

    /** Tells it where to get the grace of a table that is managed. It asks only when it lets go of files. */
    public void collectAfter(Function<Definition, @Nullable Grace> graceIfManaged) {
        grace = graceIfManaged;
    }

    /** Whether the snapshots and statistics that it removes become {@link Uncollected}. */
    public boolean isCollected() {
        return rows.get(Uncollected.flagKey(tableId)) != null || grace.apply(definition()) != null;
    }

    /** In a managed table, whose writers cannot clean up, hands the collector those of their files that it has no use for. */
    public void discard(Supplier<List<String>> files) {
        if (grace.apply(definition()) != null) {
            files.get().forEach(file -> Uncollected.addDiscarded(this, discarded++, file));
        }
    }

    /** Gives a new table's first version, and so its metadata file, a number other than 1. */
    public void startAt(long firstVersion) {
        Invariant.check(
                isNew() && rows.edits().all().isEmpty() && firstVersion > 0,
                "Only an untouched new table may choose its first version");
        version = firstVersion;
        lists = new DraftLists(tableId, version, null, rows, isPacked);
    }

    /** Has its metadata file outnumber another, even if its version does not. */
    public void numberFilePast(long number) {
        leastFileNumber = number + 1;
    }

    /** The number that its metadata file must exceed, or -1. */
    public long numberToPass() {
        return leastFileNumber - 1;
    }

    /** The ledger's time stands still between log entries, so a version is dated by its node's clock, if that is near. */
    public void readClock(long clockMillis) {
        if (clockMillis > nowMillis && clockMillis <= nowMillis + MAX_CLOCK_LEAD_MILLIS) {
            timeMillis = clockMillis;
        }
    }

    /** The time that readers are shown for this version. */
    public long timeMillis() {
        return timeMillis;
    }

    /** Whether the snapshot log is as far ahead as a burst may take it. */
    public boolean outrunsClock() {
        return loggedAtMillis >= timeMillis + MAX_BURST_LEAD_MILLIS;
    }

    /** Without this, it keeps the rule that its base has. */
    public void findWindowBy(WindowRule.Finder rules) {
        window.findRuleBy(rules);
    }

    public boolean hasWindow() {
        return window.rule() != null;
    }

    /** Notes that a snapshot goes on a newer parent than its writer saw. */
    public void markRebased() {
        rebased = true;
    }

    /** Notes that the appends which it gets from now on do not depend on what the table holds. */
    public void markBlind() {
        blind = true;
    }

    /** Notes that the snapshots which it gets from now on must not be dated before their parents. */
    public void forbidBackdating() {
        mayBackdate = false;
    }

    public boolean mayBackdate() {
        return mayBackdate;
    }

    /** Notes who commits the snapshots that it gets from now on. */
    public void attributeTo(String committer) {
        principal = committer;
    }

    public String committer() {
        return principal;
    }

    public boolean isRebased() {
        return rebased;
    }

    /** The ledger's time, by which things lapse. */
    public long nowMillis() {
        return nowMillis;
    }

    /** Notes a file that this version brings in, or a directory of such files, where no deletion may be under way. */
    public void restOn(String path) {
        restsOn.add(path);
    }

    public Set<String> restsOn() {
        return Collections.unmodifiableSet(restsOn);
    }

    public Lineage lineage() {
        return lineage;
    }

    public Definition definition() {
        return requireNonNull(definition);
    }

    public long lastSequenceNumber() {
        return lastSequenceNumber;
    }

    public long nextRowId() {
        return nextRowId;
    }

    /** The {@linkplain Lineage.Landed#serial serial} of the newest snapshot. */
    public long lastSerial() {
        return snapshotsAdded;
    }

    /** Whether main has the newest snapshot, and every one after this serial is the child of the one before. */
    public boolean isOneRunSince(long serial) {
        Long main = headOf(SnapshotRef.MAIN_BRANCH);
        Lineage.Landed newest = main == null ? null : lineage.landed(main);
        return newest != null && newest.serial() == snapshotsAdded && newest.runStart() <= serial;
    }

    /** The refs of the version that it builds on. */
    public Map<String, SnapshotRef> baseRefs() {
        return Collections.unmodifiableMap(baseRefs);
    }

    public Map<String, SnapshotRef> refs() {
        return Collections.unmodifiableMap(refs);
    }

    public @Nullable Long headOf(String ref) {
        SnapshotRef head = refs.get(ref);
        return head == null ? null : head.snapshotId();
    }

    public HistoryList list(ListKind kind) {
        return lists.get(kind);
    }

    /** A window is taken to fit, since it is not chosen until the draft is finished. */
    public boolean fitsInFile() {
        return hasWindow() || FileLimit.fits(definition(), this::list);
    }

    /** Whether a file would also fit in the memory that this node has for the work at hand. */
    public boolean canWriteFile() {
        return hasWindow() || (fitsInFile() && FileLimit.fitsInMemory(this::list));
    }

    /** About how many snapshots its metadata file would hold. */
    public int snapshotsInFile() {
        WindowRule rule = window.rule();
        Excerpt last = window.known();
        int all = list(ListKind.SNAPSHOTS).size();
        return rule == null ? all : Math.min(all, Math.max(rule.size(), last == null ? 0 : last.snapshots()));
    }

    /** Brings into a version's memory what its successor's metadata file is likely to hold. The draft is then of no use. */
    public void readAheadInto(TableState table) {
        Invariant.check(table.head().isSameVersion(base) && added.isEmpty(), "Only an untouched draft reads ahead");
        WindowRule rule = window.rule();
        if (rule == null) {
            table.readHistory();
        } else if (base.file() != null && rule.equals(base.windowRule())) {
            var _ = table.shown();
        } else {
            table.excerpt().set(window.choose(rule, base.version(), base.gappedAt()));
        }
    }

    public Receipt receipt() {
        return lastAdded == null
                ? new Receipt(tableId, version, stamp, Receipt.NO_SNAPSHOT, 0)
                : new Receipt(tableId, version, stamp, lastAdded.id(), lastAdded.sequenceNumber());
    }

    /** What it has done so far. A new table has altered nothing, and its snapshot is its current one. */
    public Effect effect() {
        if (baseDefinition == null) {
            Long main = headOf(SnapshotRef.MAIN_BRANCH);
            return new Effect(null, main, main == null ? null : SnapshotRef.MAIN_BRANCH, List.of());
        }
        List<Alteration> alterations = new ArrayList<>();
        if (definedAt == version) {
            alterations.addAll(
                    Alteration.between(baseDefinition.metadata(), definition().metadata()));
        }
        if (!expired.isEmpty()) {
            alterations.add(new Alteration("expire-snapshots", "", Integer.toString(expired.size())));
        }
        return new Effect(operation, lastAdded == null ? null : lastAdded.id(), null, alterations)
                .withRefs(touchedRefs, baseRefs, refs, lastAdded == null ? null : baseOf(lastAdded));
    }

    /** The snapshots that it has removed. */
    public Set<Long> expired() {
        return Collections.unmodifiableSet(expired);
    }

    /** The refs that it has set or removed. */
    public Set<String> touchedRefs() {
        return Collections.unmodifiableSet(touchedRefs);
    }

    public boolean adds(long snapshotId) {
        return added.containsKey(snapshotId);
    }

    /** The nearest ancestor of a new snapshot that it has not added too. Null if there is none, or one between has expired. */
    public @Nullable Long baseOf(SnapshotInfo snapshot) {
        Long id = snapshot.parentId();
        for (int steps = 0; steps < added.size() && id != null && added.containsKey(id); steps++) {
            SnapshotInfo parent = lineage.snapshot(id);
            id = parent == null ? null : parent.parentId();
        }
        return id;
    }

    public void define(TableMetadata metadata, Warehouse warehouse) {
        Definition before = definition;
        Definition after = Refusal.ifInvalid(() -> Definition.write(metadata, before, tableId, rows));
        warehouse.requireDirectory(after.metadata().location());
        warehouse.requireDirectory(after.metadataDirectory());
        if (before == null
                || !before.metadata().location().equals(after.metadata().location())) {
            warehouse.requireClearOfOwnFiles(after.metadata().location());
        }
        if (before != null && !before.metadataDirectory().equals(after.metadataDirectory())) {
            MetadataFiles.rememberDirectory(rows, tableId, version, before.metadataDirectory());
        }
        if (before != null) {
            Footprint.addOwn(rows, tableId, before); // The first release did not enter them.
        }
        Footprint.addOwn(rows, tableId, after);
        definition = after;
        definedAt = version;
    }

    public void addSnapshot(SnapshotInfo snapshot, long source) {
        addSnapshot(snapshot, source, 0);
    }

    /** @param liveFiles see {@link Lineage.Landed} */
    public void addSnapshot(SnapshotInfo snapshot, long source, long liveFiles) {
        SnapshotRules.check(snapshot.summary());
        PlaceholderSnapshot.requireOtherId(snapshot.id());
        if (snapshot.keyId() != null) {
            Footprint.addUnreadable(rows, tableId);
        }
        Invariant.check(!added.containsKey(snapshot.id()), "Snapshot %d must be added only once", snapshot.id());
        byte[] json = snapshot.json();
        long ordinal = lists.add(ListKind.SNAPSHOTS, snapshot.id(), json);
        lineage.add(
                snapshot,
                new Entry(ordinal, snapshot.id(), json),
                stamp,
                ++snapshotsAdded,
                source,
                liveFiles,
                blind,
                principal);
        raiseCounters(
                snapshot.sequenceNumber(),
                counter(requireNonNullElse(snapshot.firstRowId(), 0L))
                        + counter(requireNonNullElse(snapshot.addedRows(), 0L)));
        added.put(snapshot.id(), Math.min(snapshot.timestampMillis(), nowMillis + MAX_CLOCK_LEAD_MILLIS));
        lastAdded = snapshot;
        operation = Effect.operationWith(operation, snapshot);
    }

    /** Neither counter ever falls. */
    public void raiseCounters(long sequenceNumber, long rowId) {
        lastSequenceNumber = raise(lastSequenceNumber, sequenceNumber);
        nextRowId = raise(nextRowId, rowId);
    }

    public void setRef(String name, SnapshotRef ref) {
        if (!refs.containsKey(name)) {
            Texts.requireName(name);
        }
        Long from = headOf(name);
        if (name.equals(SnapshotRef.MAIN_BRANCH) && !Objects.equals(from, ref.snapshotId())) {
            // Time travel would show half of the commit at a logged step, so only a series of plain moves has any.
            if (added.containsKey(ref.snapshotId())) {
                passedOver.clear();
            } else if (mainMoved && from != null && !added.containsKey(from) && passedOver.size() < MAX_LOGGED_STEPS) {
                passedOver.add(from);
            }
            mainMoved = true;
        }
        if (ref.isBranch() && !added.containsKey(ref.snapshotId())) {
            window.noteBranchMovedBack();
        }
        touchedRefs.add(name);
        refs.set(name, ref);
        if (hasOwnRow(name)) {
            rows.put(refKey(name), RefJson.of(ref).getBytes(UTF_8));
        }
    }

    public void removeRef(String name) {
        touchedRefs.add(name);
        refs.set(name, null);
        if (hasOwnRow(name)) {
            rows.delete(refKey(name));
        }
    }

    public void removeSnapshots(Collection<Long> snapshotIds) {
        removeSnapshots(snapshotIds, Mentions.UNSEARCHED);
    }

    /** @param mentions from a search for all of these snapshots, and perhaps for others */
    public void removeSnapshots(Collection<Long> snapshotIds, Mentions mentions) {
        RefHeads heads = new RefHeads(lineage.ancestry(), refs.values());
        List<Lineage.Landed> landed = snapshotIds.stream()
                .filter(id -> lineage.expire(id, heads))
                .map(id -> requireNonNull(lineage.landed(id)))
                .sorted(Comparator.comparingLong(Lineage.Landed::ordinal))
                .toList();
        if (landed.isEmpty()) {
            return;
        }
        Set<Long> gone = landed.stream().map(it -> it.receipt().snapshotId()).collect(Collectors.toSet());
        expired.addAll(gone);
        if (isCollected()) {
            landed.forEach(it -> Uncollected.addSnapshot(this, it));
        }
        gone.stream()
                .flatMap(id -> Stream.of(RowKind.RETIRED.of(tableId).fixed(id).pack(), Reprieves.key(tableId, id)))
                .filter(key -> rows.get(key) != null)
                .forEach(rows::delete);
        lineage.missingParents().expire(landed);
        ExpiredEntries.note(lineage, landed);
        lists.remove(
                ListKind.SNAPSHOTS, landed.stream().map(Lineage.Landed::ordinal).toList());
        for (ListKind kind : List.of(ListKind.STATISTICS, ListKind.PARTITION_STATISTICS)) {
            removeStatistics(kind, gone, mentions.end(kind), lists.remaining(kind, gone, mentions));
        }
        trimSnapshotLog(gone, mentions);
    }

    /** A log with a hole would send time travel to the wrong snapshot, so all before the hole goes too. */
    private void trimSnapshotLog(Set<Long> gone, Mentions mentions) {
        HistoryList log = list(ListKind.SNAPSHOT_LOG);
        List<Long> holes = new ArrayList<>(lists.remaining(ListKind.SNAPSHOT_LOG, gone, mentions));
        holes.addAll(log.find(mentions.end(ListKind.SNAPSHOT_LOG), endOfMentions(log, gone, lineage), gone::contains));
        gone.stream()
                .map(id -> loggedAgainKey(tableId, id))
                .filter(key -> rows.get(key) != null)
                .forEach(rows::delete);
        if (!holes.isEmpty()) {
            lists.remove(ListKind.SNAPSHOT_LOG, log.find(Collections.max(holes) + 1, _ -> true));
        }
    }

    /** The ordinal up to which a snapshot log is searched for some snapshots. */
    static long endOfMentions(HistoryList log, Set<Long> snapshotIds, Lineage table) {
        if (log.size() < LONG_LOG) {
            return Long.MAX_VALUE;
        }
        long lastLogged = 0;
        for (long id : snapshotIds) {
            Lineage.Landed landed = table.landed(id);
            byte[] again = table.rows().get(loggedAgainKey(table.tableId(), id));
            lastLogged = Longs.max(
                    lastLogged,
                    landed == null ? 0 : landed.receipt().version(),
                    again == null ? 0 : new Unpacker(again).number());
        }
        return Entry.firstOrdinalOf(lastLogged + VERSIONS_SEARCHED);
    }

    /** Replaces a snapshot's statistics of one kind, or removes them. */
    public void setStatistics(ListKind kind, long snapshotId, @Nullable String json) {
        Lineage.Landed landed = lineage.landed(snapshotId);
        long start = landed == null || json == null
                ? 0
                : Entry.firstOrdinalOf(landed.receipt().version());
        removeStatistics(kind, Set.of(snapshotId), start, List.of());
        if (json != null) {
            lists.add(kind, snapshotId, json.getBytes(UTF_8));
        }
    }

    private void removeStatistics(ListKind kind, Set<Long> snapshotIds, long start, List<Long> earlier) {
        List<Entry> removed = lists.removeAbout(kind, snapshotIds, start, earlier);
        if (!removed.isEmpty() && isCollected()) {
            removed.forEach(entry -> Uncollected.addStatistics(this, entry));
        }
    }

    public void logSnapshot(long snapshotId, long atMillis) {
        loggedAtMillis = Math.max(loggedAtMillis, atMillis);
        newestEntryMillis = Math.max(newestEntryMillis, atMillis);
        mainMoved &= !Objects.equals(headOf(SnapshotRef.MAIN_BRANCH), snapshotId);
        lists.logSnapshot(snapshotId, atMillis);
    }

    public void logMetadataFile(String file, long atMillis) {
        newestEntryMillis = Math.max(newestEntryMillis, atMillis);
        lists.logFile(file, atMillis, definition().metadataDirectory());
    }

    /** Makes an existing file this version's metadata file. */
    public void adoptFile(String file, long fileUpdatedAtMillis) {
        MetadataFiles.rememberAdopted(rows, tableId, version, file);
        adoptedFile = file;
        adoptedAtMillis = fileUpdatedAtMillis;
        mainMoved = false;
    }

    /** Completes the version and its rows, and starts writing its metadata file if it is to have one. */
    public TableState finish(boolean withFile, Uploads uploads) {
        if (adoptedFile == null && !touchedRefs.isEmpty()) {
            HeadTag.follow(this);
        }
        // A version that only records a file shows the table as it was.
        boolean changed = !touchedRefs.isEmpty() || !rows.edits().all().isEmpty();
        Long main = headOf(SnapshotRef.MAIN_BRANCH);
        if (mainMoved && main != null) {
            passedOver.stream().filter(lineage::retains).forEach(this::logMain);
            logMain(main);
        }
        if (!isNew()) {
            logBase(changed, uploads);
        }
        long gappedAt = lists.gapped() ? version : base.gappedAt();
        boolean wantsFile = withFile || MetadataFiles.areWantedForEveryVersion(definition());
        // An adopted file is whole, so the window begins with the next version.
        WindowRule rule = adoptedFile == null ? window.rule() : null;
        Excerpt excerpt = rule != null && wantsFile ? window.choose(rule, version, gappedAt) : null;
        Function<ListKind, HistoryList> shown = excerpt == null ? this::list : excerpt.over(this::list);
        // A change that adds no snapshot lands without its file, since it may be the one that shortens the history.
        boolean needsFile = withFile && (!changed || lastAdded != null);
        boolean fits = wantsFile && FileLimit.fits(definition(), shown) && (needsFile || FileLimit.fitsInMemory(shown));
        if (needsFile && !fits) {
            throw FileLimit.exceeded();
        }
        String newFile =
                fits ? MetadataFiles.location(definition(), tableId, Math.max(version, leastFileNumber), stamp) : null;
        if (newFile != null && leastFileNumber > version) {
            MetadataFiles.rememberAdopted(rows, tableId, version, newFile); // A receipt does not give its name.
        }
        String file = adoptedFile != null ? adoptedFile : newFile;
        Head head = new Head(
                version,
                stamp,
                definedAt,
                gappedAt,
                lastSequenceNumber,
                nextRowId,
                snapshotsAdded,
                updatedAtMillis(changed),
                loggedAtMillis,
                file,
                file != null ? nowMillis : base.filedAtMillis(),
                lists.firstOrdinals(),
                lists.sizes(),
                excerpt != null ? excerpt.window() : rule == null ? null : window.carried(rule),
                lists.inline(refs, lineage.missingParents(), definition().metadataDirectory()));
        VersionInvariants.checkCounters(base, head);
        VersionInvariants.checkRefs(refs, expired);
        rows.put(Head.key(tableId), head.row(tableId));
        if (isPacked && base.inline() == null && baseRefs.containsKey(SnapshotRef.MAIN_BRANCH)) {
            rows.delete(refKey(SnapshotRef.MAIN_BRANCH));
        }
        FormerHeads.note(this, baseRefs, touchedRefs);
        refs.compact();
        TableState table = new TableState(
                tableId,
                head,
                definition(),
                refs,
                lineage.recent(),
                lists.finish(),
                new AtomicReference<>(rule == null ? null : window.known()));
        if (adoptedFile == null && newFile != null) {
            if (MetadataJson.hasSmallFile(table)) {
                uploads.put(newFile, MetadataJson.file(table));
            } else {
                uploads.putShared(newFile, () -> MetadataJson.file(table));
            }
        }
        return table;
    }

    /**
     * The version's {@code last-updated-ms}. It goes by the catalog's clock, since DuckDB takes a version that is dated
     * ahead for one that it may not see yet. A register tells a change by this time unless it only adds snapshots, so every
     * other change is later than its base.
     */
    private long updatedAtMillis(boolean changed) {
        long own = adoptedFile != null ? Math.min(adoptedAtMillis, timeMillis) : changed ? timeMillis : 0;
        long rise = changed && (lastAdded == null || definedAt == version) ? 1 : 0;
        return Longs.max(own, base.updatedAtMillis() + rise, newestEntryMillis - MAX_LOG_LEAD_MILLIS);
    }

    private void logMain(long snapshotId) {
        logSnapshot(snapshotId, logTimeFor(added.getOrDefault(snapshotId, timeMillis)));
        Lineage.Landed landed = added.containsKey(snapshotId) ? null : lineage.landed(snapshotId);
        if (landed != null && version - landed.receipt().version() >= VERSIONS_SEARCHED) {
            rows.put(
                    loggedAgainKey(tableId, snapshotId),
                    new Packer().number(version).pack());
        }
    }

    /**
     * Later than the last entry, since readers disagree about which of two with one time counts. The owner paces a table that
     * {@linkplain #outrunsClock outruns the clock}, or its log would run into the future without end.
     */
    private long logTimeFor(long ownMillis) {
        return ownMillis > loggedAtMillis ? ownMillis : Math.max(timeMillis, loggedAtMillis + 1);
    }

    private static byte[] loggedAgainKey(long tableId, long snapshotId) {
        return RowKind.LOGGED_AGAIN.of(tableId).fixed(snapshotId).pack();
    }

    private void logBase(boolean changed, Uploads uploads) {
        boolean leavesGap = base.file() == null && changed;
        // Files on both sides of a gap must show all of its snapshots between them, which a window's may not.
        boolean startsAgain = hasWindow()
                ? leavesGap || (base.window() == null && LogGaps.areIn(this))
                : leavesGap && LogGaps.hideAnyOf(expired, this);
        if (startsAgain) {
            list(ListKind.METADATA_LOG).stream().forEach(entry -> MetadataFiles.rememberUnlogged(rows, tableId, entry));
            trimMetadataLog(0);
        }
        if (base.file() != null) {
            logMetadataFile(base.file(), base.updatedAtMillis());
        } else if (leavesGap) {
            LogGaps.mark(this, uploads);
        }
        trimMetadataLog(Math.max(
                1,
                definition()
                        .longProperty(
                                TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
                                TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT)));
    }

    private void trimMetadataLog(long keep) {
        HistoryList log = list(ListKind.METADATA_LOG);
        long excess = log.size() - keep;
        if (excess <= 0) {
            return;
        }
        Grace managed = grace.apply(definition());
        if (managed != null
                || definition()
                        .metadata()
                        .propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, false)) {
            long graceMillis = requireNonNullElse(managed, Grace.USUAL).metadataFileMillis();
            log.stream()
                    .limit(excess)
                    .map(entry -> entry.field("metadata-file"))
                    .filter(file -> MetadataFiles.isCatalogs(file, tableId))
                    .forEach(file -> Garbage.add(this, file, graceMillis));
        }
        lists.remove(ListKind.METADATA_LOG, log.oldest((int) excess));
    }

    /** One commit may use up only a small share of the numbers that are left, so the next always has some. */
    private static long raise(long counter, long wanted) {
        if (counter(wanted) - counter > Math.max(1, (MAX_COUNTER - counter) >> 10)) {
            throw Refusal.badRequest("A sequence number or row id cannot leap from " + counter + " to " + wanted);
        }
        return Math.max(counter, wanted);
    }

    private static long counter(long value) {
        if (value < 0 || value > MAX_COUNTER) {
            throw Refusal.badRequest("Sequence numbers, row ids and row counts must lie between 0 and 2^62");
        }
        return value;
    }

    private boolean hasOwnRow(String ref) {
        return !isPacked || !ref.equals(SnapshotRef.MAIN_BRANCH);
    }

    private byte[] refKey(String name) {
        return RowKind.REF.of(tableId).text(name).pack();
    }
}
