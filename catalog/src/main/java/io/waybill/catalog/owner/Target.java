package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.Caller;
import io.waybill.catalog.events.Event;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Copies;
import io.waybill.catalog.names.Creator;
import io.waybill.catalog.names.Dropped;
import io.waybill.catalog.names.Footprints;
import io.waybill.catalog.names.FormerName;
import io.waybill.catalog.names.Homes;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.LeftGrants;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Mirror;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Naming;
import io.waybill.catalog.names.Overlaps;
import io.waybill.catalog.names.Predecessors;
import io.waybill.catalog.names.Protection;
import io.waybill.catalog.names.Uuids;
import io.waybill.catalog.quotas.TableQuotas;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.Confined;
import io.waybill.tables.commit.register.Import;
import io.waybill.tables.commit.runs.Extras;
import io.waybill.tables.commit.runs.Repeats;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.legacy.FirstFormatRegisters;
import io.waybill.tables.state.Arrival;
import io.waybill.tables.state.Authorship;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Definition.Placement;
import io.waybill.tables.state.Descent;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Effect;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * One table's part in an {@link Attempt}: a change, and the table that its name stood for when the attempt began. The
 * name is read through the attempt's transaction, so the command is stale if the name has moved since.
 */
final class Target {
    /**
     * A table's id is random, and short because every key record holds one. A clash fails the new table's condition.
     */
    private static final long MAX_TABLE_ID = 1L << 35;

    private final TableChange change;
    private final Caller caller;
    private final Repeats repeats;
    private final byte @Nullable [] nameRow;
    private final @Nullable Long namedId;
    private final @Nullable Lane lane;

    // Null until the attempt builds, and for a name that is no table's.
    private Lane.@Nullable Tip tip;
    private @Nullable Draft draft;

    private List<Repeats.Earlier> earlier = List.of();
    private @Nullable TableState made;

    Target(TableChange change, Caller caller, Transaction transaction, Lanes lanes, RandomGenerator random) {
        this.change = change;
        this.caller = caller;
        this.repeats = new Repeats(change.change(), caller.principal().id());
        this.nameRow = transaction.expect(
                Names.key(change.name()),
                Naming.of(transaction.uncheckedRows(), change.name()).row());
        this.namedId = Names.tableId(nameRow);
        if (change.naming() == TableChange.Naming.CUT_OVER && !Mirror.isIn(nameRow)) {
            throw Mirror.hasChanged(change.name());
        }
        if (creates() && mayTakeName()) {
            Lane fresh;
            do {
                fresh = lanes.of(random.nextLong(1, MAX_TABLE_ID));
            } while (fresh.committed() != null);
            this.lane = fresh;
        } else {
            this.lane = namedId == null ? null : lanes.of(namedId);
        }
    }

    private boolean mayTakeName() {
        return switch (change.naming()) {
            case CUT_OVER -> true;
            case TAKE_OVER -> nameRow == null || namedId != null;
            default -> nameRow == null;
        };
    }

    Change change() {
        return change.change();
    }

    Repeats repeats() {
        return repeats;
    }

    /** Null if the name is no table's. */
    @Nullable
    Lane lane() {
        return lane;
    }

    boolean nameIsFree() {
        return nameRow == null;
    }

    boolean creates() {
        return change.naming() != TableChange.Naming.KEEP && change.naming() != TableChange.Naming.RELEASE;
    }

    /** Begins the table's next version. A table that is unregistered leaves with a file that holds all of its history. */
    void begin(Map<Lane, Lane.Tip> tips, long stamp, long clockMillis, Rows rows) {
        if (lane != null) {
            tip = requireNonNull(tips.get(lane));
            draft = lane.draft(tip, stamp);
            draft.readClock(clockMillis);
            draft.findWindowBy(
                    change.naming() == TableChange.Naming.RELEASE
                            ? _ -> null
                            : Inherited.windows(rows, change.name().namespace()));
        }
    }

    @Nullable
    Draft draft() {
        return draft;
    }

    /** The version that its draft builds on. */
    @Nullable
    TableState base() {
        return tip == null ? null : tip.table();
    }

    /** Forgets the version that it has made, since the commit is refused. */
    void undo() {
        made = null;
    }

    /** Has the step join the table's lane, with the version that was made here, if any. */
    void join(Step step) {
        if (lane != null) {
            step.join(lane, requireNonNull(tip), made);
        }
    }

    /** Whether its writer expects a UUID that the table with the name lacks. */
    boolean meansAnother(@Nullable Draft draft) {
        String uuid = change().tableUuid();
        return uuid != null
                && (draft == null
                        || draft.isNew()
                        || !draft.definition().metadata().uuid().equalsIgnoreCase(uuid));
    }

    /** Its snapshots that have landed before: in this table, or in the one its writer meant, since renamed or dropped. */
    List<Repeats.Earlier> findEarlier(Rows rows) {
        earlier = search(rows);
        return earlier;
    }

    private List<Repeats.Earlier> search(Rows rows) {
        if (!meansAnother(draft)) {
            if (draft != null && repeats.snapshots() > 0) {
                FirstFormatRegisters.recover(draft);
            }
            return draft == null ? List.of() : repeats.earlierUnlessSuperseded(draft.lineage());
        }
        if (caller.confined() && repeats.snapshots() > 0 && meansAStranger(rows)) {
            // That table is not searched, since the status would show whether a guess at its runs or files is right.
            throw mayHaveLandedElsewhere();
        }
        try {
            List<Repeats.Earlier> elsewhere = meantInstead(rows)
                    .map(repeats::earlier)
                    .filter(parts -> !parts.isEmpty())
                    .findFirst()
                    .orElse(List.of());
            if (elsewhere.isEmpty() || !caller.confined()) {
                return elsewhere;
            }
        } catch (Refusal refusal) {
            if (!caller.confined()) {
                throw refusal;
            }
        }
        throw mayHaveLandedElsewhere();
    }

    /** A replay or a reason would show a table to which the principal may have no grant. */
    private static Refusal mayHaveLandedElsewhere() {
        return Refusal.cannotTell("The commit may have landed already, in a table that has another name now");
    }

    /** Whether its UUID is that of a table which has not lately had its name, and so may never have been under its grant. */
    private boolean meansAStranger(Rows rows) {
        List<Long> meant = Uuids.tables(rows, requireNonNull(change().tableUuid()));
        return !FormerName.tables(rows, change.name()).containsAll(meant);
    }

    /**
     * The version that the reply to a repeated run shows: the newest, since its client takes that for the table. If it
     * has no metadata file, one with a file is added to the transaction, so that every replay can show the same.
     *
     * @return null if the reply shows the original's version, or no table
     */
    @Nullable
    Head versionForRepeat(Receipt original, Transaction transaction, Uploads uploads) {
        if (!change().needsFile()
                || repeats.adds(original.snapshotId())
                || draft == null
                || draft.tableId() != original.tableId()) {
            return null;
        }
        if (draft.base().file() != null) {
            return draft.base();
        }
        if (!draft.fitsInFile()) {
            return null;
        }
        made = draft.finish(true, uploads);
        transaction.edit(draft.lineage().rows().edits().all());
        return made.head();
    }

    /** Whether it is a standard commit without updates, which the version that it finds can answer. */
    boolean changesNothing() {
        return change.naming() == TableChange.Naming.KEEP
                && change().needsFile()
                && change().updates().isEmpty()
                && draft != null
                && draft.base().file() != null;
    }

    TableIdentifier name() {
        return change.name();
    }

    /** What the change does besides adding snapshots. */
    Extras.Part extras() {
        return new Extras.Part(lane == null ? 0 : lane.tableId(), change(), _ -> false);
    }

    /**
     * The extras that a repeat asks for, keyed by the table in which it landed.
     *
     * @param withoutMoot whether to leave out the updates that would change nothing by now
     */
    Extras.Part extrasAsked(boolean withoutMoot) {
        if (meansAnother(draft)) {
            return new Extras.Part(
                    earlier.isEmpty() ? 0 : earlier.getFirst().receipt().tableId(), change(), _ -> false);
        }
        return withoutMoot && draft != null && !draft.isNew()
                ? new Extras.Part(draft.tableId(), change(), Extras.mootIn(draft, earlier))
                : extras();
    }

    /**
     * Refuses with a 422 if this table, or the one its writer meant, has a file that the change would add. Without a
     * UUID, the writer may mean any table that has lately had the name.
     */
    void requireNoLiveFiles(Ledger ledger, Refusal otherwise) {
        Rows rows = ledger.rows();
        if (draft != null) {
            repeats.refusalGuard()
                    .requireNoLiveFiles(
                            new Lineage(draft.tableId(), draft.lineage().rows().before()), otherwise, ledger);
        }
        Stream<Lineage> meant = change().tableUuid() != null
                ? meantInstead(rows)
                : lineages(FormerName.tables(rows, change.name()), rows);
        try {
            meant.forEach(table -> repeats.refusalGuard().requireNoLiveFiles(table, otherwise, ledger));
        } catch (Refusal live) {
            // It names a file and a snapshot of a table to which the principal may have no grant.
            throw caller.confined()
                    ? Refusal.cannotTell("The commit's files may be in a table that has another name now")
                    : live;
        }
    }

    /** The tables with the UUID that the writer expects, if the name is not on one of them. */
    private Stream<Lineage> meantInstead(Rows rows) {
        String uuid = change().tableUuid();
        return uuid != null && meansAnother(draft) ? lineages(Uuids.tables(rows, uuid), rows) : Stream.empty();
    }

    private static Stream<Lineage> lineages(List<Long> tableIds, Rows rows) {
        return tableIds.stream().map(id -> new Lineage(id, new Overlay(rows, List.of())));
    }

    /**
     * The tables with a UUID, from which a registered table learns its runs. A confined caller gets only those that
     * have had the name, and so have been under its grant.
     */
    private List<Lineage> originals(String uuid, Rows rows) {
        List<Long> named = FormerName.tables(rows, change.name());
        List<Long> originals = Uuids.tables(rows, uuid).stream()
                .filter(id -> !caller.confined() || id.equals(namedId) || named.contains(id))
                .toList();
        return lineages(originals, rows).toList();
    }

    /** Makes the table's next version, and adds it and its name to the transaction. */
    TableState apply(List<Long> extras, Transaction transaction, Overlaps overlaps, Uploads uploads) {
        TableIdentifier name = change.name();
        if (change.naming() == TableChange.Naming.ASSERT_CREATE && namedId != null) {
            throw new Refusal(Problem.ALREADY_EXISTS, "Requirement failed: table already exists: " + name);
        }
        if (creates() && (draft == null || !draft.isNew())) {
            Names.requireFree(nameRow, name, Names.Kind.TABLE);
        }
        if (draft == null || (draft.isNew() && !creates())) {
            throw Names.noOwnTable(nameRow, name);
        }
        if (creates()) {
            Names.requireValid(transaction, name);
            draft.findOriginalsBy(uuid -> originals(uuid, transaction.uncheckedRows()));
        } else {
            // No condition covers these rows. If they are old, files stay or the collector abandons its rows.
            draft.collectAfter(table ->
                    Managed.in(name.namespace(), transaction.uncheckedRows()).grace(table));
        }
        boolean hasCommitsMadeHere = change() instanceof Import file
                && file.isTakenForCurrent()
                && Predecessors.requireCommitsIn(file.metadata(), name, namedId, transaction);
        if (change() instanceof Import file && file.isOfFile() && !file.isTakenForCurrent()) {
            Rows rows = transaction.uncheckedRows();
            Predecessors.namesake(
                            rows,
                            name,
                            namedId,
                            Uuids.tables(rows, file.metadata().uuid()))
                    .ifPresent(
                            id -> requireNonNull(draft).numberFilePast(MetadataFiles.highestNumberWritten(rows, id)));
        }
        if (!registers()) {
            draft.attributeTo(caller.principal().name());
        }
        Definition before = draft.isNew() ? null : draft.definition();
        change().applyTo(draft, uploads);
        Protection.checkCommit(transaction, caller, name, before, draft);
        if (creates() && namedId != null) {
            overlaps.vacate(namedId);
        }
        if (change.naming() == TableChange.Naming.CUT_OVER && change() instanceof Import file) {
            overlaps.vacate(Mirror.handOver(transaction, name, file.metadata()));
        }
        if (registers()) {
            overlaps.bringBack(
                    name.namespace(),
                    draft.tableId(),
                    Placement.of(draft.definition().metadata()),
                    Footprint.adopted(draft.lineage().rows(), draft.tableId()));
        } else if (!draft.definition().equals(before)) {
            overlaps.place(
                    name.namespace(),
                    draft.tableId(),
                    before == null ? null : Placement.of(before.metadata()),
                    Placement.of(draft.definition().metadata()));
        }
        repeats.record(draft, extras);
        if (change.naming() == TableChange.Naming.RELEASE) {
            new LeftGrants(transaction, name)
                    .leave(draft.definition().metadata().uuid(), caller);
        }
        TableState table =
                draft.finish(change().needsFile() || requireNonNull(lane).loads.willWant(draft), uploads);
        if (change() instanceof Import file && file.isOfFile()) {
            Descent.noteSource(
                    table, file.metadata(), !hasCommitsMadeHere, draft.lineage().rows());
            Arrival.note(draft, file.metadata(), change.naming() == TableChange.Naming.CUT_OVER);
        }
        announce(draft, transaction);
        transaction.edit(draft.lineage().rows().edits().all());

        if (namedId != null && change.naming() != TableChange.Naming.KEEP) {
            new Dropped(name, namedId, draft.nowMillis(), false).record(transaction);
        }
        if (change() instanceof Departure departure) {
            departure.record(transaction, table.id());
        }
        if (creates()) {
            Footprints.beginIfEmpty(transaction);
            Dropped.recordArrival(transaction, table.definition().metadata().uuid());
            Copies.record(transaction, draft, namedId);
            transaction.put(Names.key(name), Names.tableRow(table.id()));
            Creator.ofTable(table.id()).record(transaction, caller);
            TableQuotas.create(transaction, table.id(), caller.principal());
            transaction.put(Uuids.key(table.definition().metadata().uuid(), table.id()), Uuids.row(table.id()));
            Homes.unstage(transaction, table.definition().metadata().location());
        }
        if (creates() && change() instanceof Confined) {
            Homes.isFree(name, table.definition().metadata().location(), transaction.uncheckedRows())
                    .forEach(transaction::require);
        }
        new Changed(table.id(), name).keep(transaction, draft.base(), draft.nowMillis());
        made = table;
        return table;
    }

    /** @throws LeftGrants.InTheWay if an earlier table's grants would open the one that it has made */
    void takeName(Transaction transaction) {
        if (!creates()) {
            return;
        }
        LeftGrants grants = new LeftGrants(transaction, name());
        String uuid = requireNonNull(made).definition().metadata().uuid();
        if (namedId == null) {
            grants.admit(uuid);
        } else {
            grants.requireNoneForAnother(namedId, uuid);
        }
    }

    /** The snapshots of a table that is registered were committed elsewhere, by nobody known. */
    private boolean registers() {
        return change() instanceof Import file && file.isOfFile();
    }

    private void announce(Draft finished, Transaction transaction) {
        Effect effect = finished.effect();
        Authorship.record(finished, effect.alterations(), caller.principal().name());
        if (creates() && namedId != null) {
            transaction.announce(Event.of(Event.Kind.DROP_TABLE, name(), Uuids.of(transaction, namedId)));
        }
        String uuid = finished.definition().metadata().uuid();
        transaction.announce(
                switch (change.naming()) {
                    case KEEP -> Event.of(name(), uuid, effect);
                    case RELEASE -> Event.of(Event.Kind.UNREGISTER_TABLE, name(), uuid);
                    case CREATE, ASSERT_CREATE, TAKE_OVER, CUT_OVER ->
                        Event.of(
                                registers() ? Event.Kind.REGISTER_TABLE : Event.Kind.CREATE_TABLE,
                                name(),
                                uuid,
                                effect);
                });
    }
}
