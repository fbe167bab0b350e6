package io.waybill.catalog.names;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.apache.iceberg.TableProperties.GC_ENABLED;
import static org.apache.iceberg.TableProperties.MAX_REF_AGE_MS;
import static org.apache.iceberg.TableProperties.MAX_SNAPSHOT_AGE_MS;
import static org.apache.iceberg.TableProperties.MIN_SNAPSHOTS_TO_KEEP;

import com.google.common.primitives.Longs;
import io.waybill.catalog.Caller;
import io.waybill.catalog.keys.Transaction;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.OrphanSearch;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Grace;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.RowKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a table's files and history, by the settings in force. Only an admin of the table may loosen it, or change what
 * its {@link PropertyLocks} hold.
 *
 * <p>The rule compares results and not requests, so it is the same for a property that is set, removed or covered, and for a
 * table that is created under a namespace's settings or moved away from them. It holds for a table that is managed, that the
 * catalog expires, or that has {@code gc.enabled=false}. In any other, a writer can delete what it likes anyway.
 */
public final class Protection {
    /** @param strength higher is safer */
    private record Safeguard(String loosening, ToLongFunction<Protection> strength) {}

    private static final List<Safeguard> SAFEGUARDS = List.of(
            new Safeguard(
                    "let clients delete its files (%s, %s)".formatted(Managed.PROPERTY, GC_ENABLED),
                    it -> it.managed.collects(it.own) ? 1 : 0),
            new Safeguard("allow deletions (%s)".formatted(GC_ENABLED), it -> it.managed.allowsGc(it.own) ? 0 : 1),
            new Safeguard("let engines clean it up (%s)".formatted(Retention.ENABLED), it -> it.isGuarded() ? 1 : 0),
            new Safeguard(
                    "begin to expire its snapshots (%s)".formatted(Retention.ENABLED),
                    it -> it.managed.expires(it.own) ? 0 : 1),
            new Safeguard("lower " + MAX_SNAPSHOT_AGE_MS, it -> it.retention().maxAgeMillis()),
            new Safeguard("lower " + MIN_SNAPSHOTS_TO_KEEP, it -> it.retention().minSnapshots()),
            new Safeguard("shorten main's retention", it -> it.retentionOfMain().maxAgeMillis()),
            new Safeguard(
                    "keep fewer of main's snapshots", it -> it.retentionOfMain().minSnapshots()),
            new Safeguard(
                    "lower " + MAX_REF_AGE_MS,
                    it -> requireNonNullElse(
                            Longs.tryParse(requireNonNullElse(it.get(MAX_REF_AGE_MS), "")), Long.MAX_VALUE)),
            new Safeguard(
                    "lower " + Grace.PROPERTY,
                    it -> Grace.of(it.get(Grace.PROPERTY)).millis()),
            new Safeguard("set or lower " + OrphanSearch.AGE, it -> OrphanSearch.ageOf(it.get(OrphanSearch.AGE))),
            new Safeguard(
                    "set " + Managed.BESIDE_UNREADABLE,
                    it -> Boolean.parseBoolean(it.get(Managed.BESIDE_UNREADABLE)) ? 0 : 1));

    private final Managed managed;
    private final Map<String, String> own;
    private final @Nullable SnapshotRef main;

    private Protection(Managed managed, Map<String, String> own, @Nullable SnapshotRef main) {
        this.managed = managed;
        this.own = own;
        this.main = main;
    }

    /** @param before null for a new table, which is held to what it would inherit */
    public static void checkCommit(
            Transaction transaction, Caller caller, TableIdentifier name, @Nullable Definition before, Draft draft) {
        SnapshotRef mainBefore = draft.baseRefs().get(SnapshotRef.MAIN_BRANCH);
        SnapshotRef main = draft.refs().get(SnapshotRef.MAIN_BRANCH);
        Map<String, String> own = before == null ? Map.of() : before.metadata().properties();
        Map<String, String> after = draft.definition().metadata().properties();
        boolean keepsRetention = main == null || !setsRetention(mainBefore, main);
        if (!(keepsRetention && own.equals(after)) && !caller.clearance().administers(name)) {
            Managed managed = managedAt(transaction, name);
            new Protection(managed, after, main)
                    .requireAtLeast(new Protection(managed, own, keepsRetention ? main : mainBefore), caller, name);
            requireUnlocked(
                    new PropertyLocks(managed.inherited(), before == null ? null : own), managed, after, caller, name);
        }
        if (!caller.clearance().administers(name)) {
            guardHistory(transaction, caller, name, before == null ? after : own, draft);
        }
    }

    private static void guardHistory(
            Transaction transaction, Caller caller, TableIdentifier name, Map<String, String> own, Draft draft) {
        boolean isAtStake = RetainedHistory.isAtStake(draft);
        // A plain append is never refused, so it takes the settings that the node remembers, and makes no condition of
        // them.
        Managed managed =
                isAtStake ? managedAt(transaction, name) : Managed.in(name.namespace(), transaction.uncheckedRows());
        Protection protection = new Protection(managed, own, null);
        RetainedHistory history = new RetainedHistory(draft, protection.retention());
        if ((isAtStake || history.replacesOldHead()) && protection.isGuarded()) {
            Optional<String> loss = isAtStake ? history.loss() : Optional.empty();
            if (loss.isPresent()) {
                throw needsAdmin(caller, name, loss.get());
            }
            history.reprieve();
        }
    }

    /** For a staged table, whose writer should hear before it writes. */
    public static void checkCreate(
            Transaction transaction, Caller caller, TableIdentifier name, Map<String, String> properties) {
        if (!caller.clearance().administers(name)) {
            Managed managed = managedAt(transaction, name);
            new Protection(managed, properties, null)
                    .requireAtLeast(new Protection(managed, Map.of(), null), caller, name);
            requireUnlocked(new PropertyLocks(managed.inherited(), null), managed, properties, caller, name);
        }
    }

    /** A table that changes its namespace must keep what it had, and is new to the other. */
    static void checkRename(
            Transaction transaction, Caller caller, TableIdentifier from, TableIdentifier to, long tableId) {
        if (from.namespace().equals(to.namespace())
                || (caller.clearance().administers(from) && caller.clearance().administers(to))) {
            return;
        }
        // As a condition, or a commit could change the table's own settings under the rename.
        var _ = transaction.get(RowKind.DEFINITION.of(tableId).pack());
        Definition.Placement table = Definition.placement(transaction.uncheckedRows(), tableId);
        Map<String, String> own = table == null ? Map.of() : table.properties();
        if (!caller.clearance().administers(from)) {
            Managed left = managedAt(transaction, from);
            Managed entered = managedAt(transaction, to);
            new Protection(entered, own, null).requireAtLeast(new Protection(left, own, null), caller, from);
            requireUnlocked(new PropertyLocks(left.inherited(), own), entered, own, caller, from);
        }
        checkCreate(transaction, caller, to, own);
    }

    private static void requireUnlocked(
            PropertyLocks before, Managed managed, Map<String, String> own, Caller caller, TableIdentifier name) {
        before.brokenBy(new PropertyLocks(managed.inherited(), own)).ifPresent(property -> {
            throw needsAdmin(
                    caller, name, "alter %s, which is locked (%s)".formatted(property, PropertyLocks.PROPERTY));
        });
    }

    private void requireAtLeast(Protection before, Caller caller, TableIdentifier name) {
        // In any table, since the profile weakens every other writer's isolation and hides history from them.
        if (!Objects.equals(own.get(Profile.PROPERTY), before.own.get(Profile.PROPERTY))
                && Profile.isStreaming(get(Profile.PROPERTY)) != Profile.isStreaming(before.get(Profile.PROPERTY))) {
            throw needsAdmin(caller, name, "set or end its profile (%s)".formatted(Profile.PROPERTY));
        }
        for (Safeguard safeguard : before.isGuarded() ? SAFEGUARDS : List.<Safeguard>of()) {
            if (safeguard.strength.applyAsLong(this) < safeguard.strength.applyAsLong(before)) {
                throw needsAdmin(caller, name, safeguard.loosening);
            }
        }
    }

    private static Refusal needsAdmin(Caller caller, TableIdentifier name, String change) {
        return new Refusal(
                Problem.FORBIDDEN,
                "Principal '%s' needs the grant 'admin' on %s, since the change would %s"
                        .formatted(caller.principal().name(), name, change));
    }

    private boolean isGuarded() {
        return managed.collects(own) || managed.expires(own) || !managed.allowsGc(own);
    }

    /** Also while expiry is paused, since whoever ends the pause relies on it. */
    private Retention retention() {
        return requireNonNull(Retention.of(name -> name.equals(Retention.ENABLED) ? null : get(name), true));
    }

    private Retention retentionOfMain() {
        return main == null ? retention() : retention().of(main);
    }

    private @Nullable String get(String property) {
        return managed.inherited().get(own, property);
    }

    /** Some writers leave a branch's retention out of every commit, which only gives it the table's. */
    private static boolean setsRetention(@Nullable SnapshotRef before, SnapshotRef after) {
        return (after.maxSnapshotAgeMs() != null || after.minSnapshotsToKeep() != null)
                && (before == null
                        || !SnapshotRef.builderFrom(before, after.snapshotId())
                                .build()
                                .equals(after));
    }

    /** The inherited settings become conditions, so a change cannot slip in as an admin tightens them. */
    private static Managed managedAt(Transaction transaction, TableIdentifier name) {
        return new Managed(transaction.uncheckedRows(), Inherited.fixed(transaction, name.namespace()));
    }
}
