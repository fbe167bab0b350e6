package io.waybill.tables.commit.compat;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Once;
import io.waybill.tables.commit.fileguard.DoomedFiles;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.jspecify.annotations.Nullable;

/**
 * The data files that an engine may delete once its expiry has landed: those that an expired snapshot, or its child,
 * removed. The expiry is refused if one of them is live under another name, and otherwise they become {@link DoomedFiles}.
 */
public final class ExpiryCleanUp {
    private final Set<Long> expiring;
    private final Sender sender;
    private final EagerExpiry eager;
    private final LiveRemovals removals;
    private @Nullable Once<Set<String>> files;

    public ExpiryCleanUp(List<MetadataUpdate> updates, Sender sender, EagerExpiry eager, Manifests manifests) {
        this.expiring = sender.cleansUpByComparison() || sender.seesAllHistory()
                ? SparedSnapshot.expiredAloneBy(updates)
                : Set.of();
        this.sender = sender;
        this.eager = eager;
        this.removals = new LiveRemovals(manifests);
    }

    public void prepare(Draft table) {
        var _ = files(table);
    }

    /** @param draft before any update is applied */
    public void admit(Draft draft, SparedSnapshot sparing) {
        if (sender.cleansUpBrokenChains() && !sparing.showsGap()) {
            requireNotOvertaken(draft.lineage());
        }
        DoomedFiles.note(draft, files(draft));
    }

    /**
     * The library cleans up after every snapshot that has gone since it planned, and the catalog can no longer read or spare
     * those. After a conflict it plans again without them, or throws and deletes nothing.
     */
    private void requireNotOvertaken(Lineage table) {
        for (long id : expiring) {
            Lineage.Landed landed = table.landed(id);
            if (landed != null && !landed.retained() && landed.lastNonAppend() == landed.serial()) {
                refuse(table, Refusal.conflict("Another expiry has removed snapshot " + id + " meanwhile"));
                return;
            }
        }
    }

    /** Unless it is a transaction's, which has deleted its files already. A refusal would only keep their snapshots. */
    private void refuse(Lineage table, Refusal refusal) {
        List<SnapshotInfo> left = expiring.stream()
                .flatMap(id -> Stream.ofNullable(table.snapshot(id)))
                .limit(1)
                .toList();
        if (left.stream().noneMatch(eager::hasTaken)) {
            throw refusal;
        }
    }

    private Set<String> files(Draft table) {
        if (expiring.isEmpty() || table.isNew()) {
            return Set.of();
        }
        if (files == null) {
            files = new Once<>(() -> read(table));
        }
        return files.get();
    }

    private Set<String> read(Draft table) {
        Set<String> removed = removals.dataFilesRemovedBy(newestRemovers(table));
        if (sender.cleansUpByComparison() && !removed.isEmpty()) {
            requireNoSecondName(table, removed);
        }
        return removed;
    }

    /** Both of the library's clean-ups compare names as text, so no {@link SparedSnapshot} would help. */
    private void requireNoSecondName(Draft table, Set<String> removed) {
        List<SnapshotInfo> heads = table.refs().values().stream()
                .filter(ref -> !expiring.contains(ref.snapshotId()))
                .flatMap(ref -> Stream.ofNullable(table.lineage().snapshot(ref.snapshotId())))
                .distinct()
                .toList();
        List<String> suspects = removed.stream()
                .filter(SparedSnapshot.knownToBeDead(table, expiring).negate())
                .toList();
        removals.liveUnderAnotherName(suspects, heads)
                .ifPresent(file -> refuse(
                        table.lineage(),
                        Refusal.badRequest(
                                "This expiry would delete the live file %s, which the table once had under another name. Expire with Waybill's client, or make the table managed"
                                        .formatted(file))));
    }

    /** As many as are read. A file that was removed lately is the likeliest to come back. */
    private List<SnapshotInfo> newestRemovers(Draft table) {
        Deque<SnapshotInfo> removers = new ArrayDeque<>();
        Iterator<Entry> history = table.list(ListKind.SNAPSHOTS).streamFrom(0).iterator();
        int left = expiring.size();
        boolean followsOne = false;
        while ((left > 0 || followsOne) && history.hasNext()) {
            Entry entry = history.next();
            boolean expires = expiring.contains(entry.snapshotId());
            if (expires || followsOne) {
                SnapshotInfo snapshot = SnapshotInfo.of(entry);
                if (SparedSnapshot.mayRemoveFiles(snapshot) && (expires || expiring.contains(snapshot.parentId()))) {
                    removers.addLast(snapshot);
                }
                if (removers.size() > LiveRemovals.MAX_SNAPSHOTS) {
                    removers.removeFirst();
                }
            }
            left -= expires ? 1 : 0;
            followsOne = expires;
        }
        return List.copyOf(removers);
    }
}
