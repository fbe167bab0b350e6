package io.waybill.catalog.names;

import static java.util.Objects.requireNonNull;

import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Reprieves;
import io.waybill.tables.state.SnapshotInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/** Finds what a commit would take from the history that a table's retention keeps. */
record RetainedHistory(Draft draft, Retention retention) {
    private static final long MAX_SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

    /** Every writer's commit asks, and one on main reads only its own snapshots for it. */
    static boolean isAtStake(Draft draft) {
        return !draft.expired().isEmpty()
                || movesMain(draft)
                || draft.touchedRefs().stream().anyMatch(ref -> spreadsItsAge(draft, ref));
    }

    /** Whether the commit replaces a head that would expire sooner than a reprieve ends. An append has read that head anyway. */
    boolean replacesOldHead() {
        SnapshotRef main = replacedMain();
        SnapshotInfo head = main == null ? null : draft.lineage().snapshot(main.snapshotId());
        return head != null && needsReprieve(head);
    }

    /** For a commit that has no {@link #loss}. */
    void reprieve() {
        released().forEach(id -> Reprieves.grant(draft, id));
    }

    /** The old snapshots that main kept as its head or by its count, and that the commit takes it off. */
    private List<Long> released() {
        SnapshotRef main = replacedMain();
        if (main == null) {
            return List.of();
        }
        Lineage table = before();
        return table.ancestors(main.snapshotId())
                .limit(Math.max(1, retention.of(main).minSnapshots()))
                .takeWhile(it -> it.id() == main.snapshotId() || !isOn(SnapshotRef.MAIN_BRANCH, it))
                .filter(this::needsReprieve)
                .map(SnapshotInfo::id)
                .toList();
    }

    /** Main as it was, unless the commit leaves its head alone. */
    private @Nullable SnapshotRef replacedMain() {
        SnapshotRef main = draft.baseRefs().get(SnapshotRef.MAIN_BRANCH);
        return main == null || Objects.equals(draft.headOf(SnapshotRef.MAIN_BRANCH), main.snapshotId()) ? null : main;
    }

    private boolean needsReprieve(SnapshotInfo snapshot) {
        return snapshot.timestampMillis() < draft.timeMillis() - reprieveMillis();
    }

    private long reprieveMillis() {
        return retention.reprieveMillis(draft.baseRefs().get(SnapshotRef.MAIN_BRANCH));
    }

    private Lineage before() {
        return new Lineage(draft.tableId(), draft.lineage().rows().before());
    }

    /** Completes "the change would". */
    Optional<String> loss() {
        return shortenedBranch()
                .or(this::heirOfMain)
                .map(branch -> "put its history under the shorter retention of the branch %s".formatted(branch))
                .or(() -> keptSnapshot().map(id -> "expire snapshot %d, which its retention keeps".formatted(id)))
                .or(() -> reprievedSnapshot()
                        .map(id ->
                                "expire snapshot %d, which stays for half of the table's retention after a writer has replaced it"
                                        .formatted(id)));
    }

    /** Its time would hold for main's snapshots too, once main had been rolled back. */
    private Optional<String> shortenedBranch() {
        return draft.touchedRefs().stream()
                .filter(ref -> spreadsItsAge(draft, ref))
                .filter(ref ->
                        retention.of(requireNonNull(draft.refs().get(ref))).maxAgeMillis() < retention.maxAgeMillis())
                .findFirst();
    }

    /** A branch whose shorter time would hold for young snapshots that main leaves. */
    private Optional<String> heirOfMain() {
        if (!movesMain(draft)) {
            return Optional.empty();
        }
        SnapshotRef main = requireNonNull(draft.baseRefs().get(SnapshotRef.MAIN_BRANCH));
        long maxAgeMillis =
                Math.min(retention.maxAgeMillis(), retention.of(main).maxAgeMillis());
        return draft.refs().keySet().stream()
                .filter(ref ->
                        retention.of(requireNonNull(draft.refs().get(ref))).maxAgeMillis() < maxAgeMillis)
                .filter(ref -> leftBy(main)
                        .anyMatch(left -> isWithin(left.timestampMillis(), maxAgeMillis) && isOn(ref, left)))
                .findFirst();
    }

    private Stream<SnapshotInfo> leftBy(SnapshotRef main) {
        Lineage table = draft.lineage();
        return table.ancestors(main.snapshotId()).takeWhile(snapshot -> !isOn(SnapshotRef.MAIN_BRANCH, snapshot));
    }

    private boolean isOn(String branch, SnapshotInfo snapshot) {
        SnapshotRef head = draft.refs().get(branch);
        Lineage.Landed landed = draft.lineage().landed(snapshot.id());
        return head != null && landed != null && draft.lineage().isAncestor(landed, head.snapshotId());
    }

    /** Whether main does anything but grow by the commit's own snapshots. */
    private static boolean movesMain(Draft draft) {
        SnapshotRef before = draft.baseRefs().get(SnapshotRef.MAIN_BRANCH);
        SnapshotRef after = draft.refs().get(SnapshotRef.MAIN_BRANCH);
        return before != null && (after == null || !Objects.equals(baseOf(draft, after), before.snapshotId()));
    }

    /** The branch's newest snapshot that the commit did not add. */
    private static @Nullable Long baseOf(Draft draft, SnapshotRef branch) {
        SnapshotInfo added = draft.adds(branch.snapshotId()) ? draft.lineage().snapshot(branch.snapshotId()) : null;
        return added == null ? Long.valueOf(branch.snapshotId()) : draft.baseOf(added);
    }

    /** Whether a branch's own age now holds for snapshots that the table had. Main's is among {@link Protection}'s settings. */
    private static boolean spreadsItsAge(Draft draft, String ref) {
        SnapshotRef after = draft.refs().get(ref);
        SnapshotRef before = draft.baseRefs().get(ref);
        if (after == null || after.maxSnapshotAgeMs() == null || ref.equals(SnapshotRef.MAIN_BRANCH)) {
            return false;
        }
        if (before == null || !after.maxSnapshotAgeMs().equals(before.maxSnapshotAgeMs())) {
            return true;
        }
        Lineage table = draft.lineage();
        Long baseId = baseOf(draft, after);
        Lineage.Landed base = baseId == null || baseId == before.snapshotId() ? null : table.landed(baseId);
        return base != null && !table.isAncestor(base, before.snapshotId());
    }

    /** By Iceberg's rules, in the version before the commit: a branch keeps its ancestors, and the table's time holds for the rest. */
    private Optional<Long> keptSnapshot() {
        Lineage table = before();
        // Iceberg's expiry removes a lapsed branch together with what it kept. Main never lapses.
        List<SnapshotRef> branches = draft.baseRefs().entrySet().stream()
                .filter(ref -> ref.getKey().equals(SnapshotRef.MAIN_BRANCH)
                        || draft.refs().containsKey(ref.getKey()))
                .map(Map.Entry::getValue)
                .filter(SnapshotRef::isBranch)
                .toList();
        Set<Long> newest = new HashSet<>();
        for (SnapshotRef branch : branches) {
            long count = retention.of(branch).minSnapshots();
            // A count of one is only the head, which goes with its branch.
            table.ancestors(branch.snapshotId())
                    .limit(count > 1 ? count : 0)
                    .forEach(snapshot -> newest.add(snapshot.id()));
        }
        return draft.expired().stream()
                .filter(id -> newest.contains(id) || isYoung(id, table, branches))
                .findFirst();
    }

    private Optional<Long> reprievedSnapshot() {
        Lineage table = before();
        return Stream.concat(
                        released().stream().filter(draft.expired()::contains),
                        draft.expired().stream().filter(id -> {
                            Long since = Reprieves.grantedAt(table, id);
                            return since != null && isWithin(since, reprieveMillis());
                        }))
                .findFirst();
    }

    private boolean isYoung(long id, Lineage table, List<SnapshotRef> branches) {
        SnapshotInfo snapshot = table.snapshot(id);
        Lineage.Landed landed = table.landed(id);
        if (snapshot == null || landed == null) {
            return false; // The commit added it too.
        }
        long maxAgeMillis = branches.stream()
                .filter(branch -> table.isAncestor(landed, branch.snapshotId()))
                .mapToLong(branch -> retention.of(branch).maxAgeMillis())
                .max()
                .orElse(retention.maxAgeMillis());
        return isWithin(snapshot.timestampMillis(), maxAgeMillis);
    }

    /** A writer counts back from its own clock, and one snapshot between that and ours would fail its whole expiry. */
    private boolean isWithin(long millis, long maxAgeMillis) {
        long skewMillis = Math.min(MAX_SKEW_MILLIS, maxAgeMillis / 10);
        return millis >= draft.timeMillis() + skewMillis - maxAgeMillis;
    }
}
