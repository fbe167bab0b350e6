package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.cleanup.ExpiredSnapshots.Found;
import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.commit.compat.DroppedBranches;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Garbage;
import io.waybill.tables.state.Grace;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Mentions;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SinkCheckpoint;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Expires a table's oldest snapshots by its {@code history.expire.*} settings, and hands the files that the catalog
 * wrote for them to {@link Garbage}. In a managed table it hands the snapshots to the collector instead, which alone
 * deletes data files and the files that writers wrote.
 *
 * <p>Commits wait while it is applied, so it does all its searching when it is made. Each time that it is applied it then removes
 * the next batch of what it found, oldest first. It must not be applied again after a batch that did not land.
 */
public final class Expiry implements Change {
    /** How long after a Flink sink's last commit it can still find it by walking parent ids. Its repeats are replays after that. */
    private static final Duration STREAM_RETENTION = Duration.ofHours(24);

    private static final int MAX_SNAPSHOTS_PER_SEARCH = 5_000;

    /** A commit waits for one batch at most, and each batch costs a trip through the log. See journal/window.md. */
    private static final int SNAPSHOTS_PER_BATCH = 250;

    private final List<SinkCheckpoint> checkpoints;
    private final Function<Draft, @Nullable Retention> retention;
    private final Function<Definition, @Nullable Grace> grace;
    private final Predicate<Definition> allowsGc;
    private final @Nullable ExpiredSnapshots due;
    private final boolean hasLapsedTags;
    private final boolean hasLapsingHolds;
    private final List<Found> found;
    private final Iterator<List<Found>> batches;
    private final @Nullable Mentions mentions;
    private boolean overtaken;

    /**
     * @param preview a recent version, in which it looks for what is due
     * @param committed a recent version that has landed
     * @param rows to list the table's streams from; one that starts later commits later than anything that expires
     */
    public Expiry(
            Draft preview,
            TableState committed,
            Rows rows,
            Function<Draft, @Nullable Retention> retention,
            Function<Definition, @Nullable Grace> grace,
            Predicate<Definition> allowsGc) {
        this.allowsGc = allowsGc;
        this.grace = grace;
        this.retention = retention;
        this.checkpoints = SinkCheckpoint.all(rows, preview.tableId());
        Retention wanted = retention.apply(preview);
        this.due = wanted == null
                ? null
                : new ExpiredSnapshots(preview, wanted, heldBySinks(preview), MAX_SNAPSHOTS_PER_SEARCH);
        this.found = due == null ? List.of() : due.all();
        this.batches = Lists.partition(found, SNAPSHOTS_PER_BATCH).iterator();
        this.mentions = found.isEmpty() ? null : Mentions.of(idsOf(found), committed, preview.lineage());
        this.hasLapsedTags = !DroppedBranches.lapsedTags(preview).isEmpty();
        this.hasLapsingHolds = DroppedBranches.hasKeepingTag(preview)
                || checkpoints.stream()
                        .anyMatch(it -> !it.isSparks()
                                && !it.isKafkas()
                                && it.atMillis() > preview.nowMillis() - STREAM_RETENTION.toMillis());
    }

    /** Notes the catalog's manifests that a new snapshot no longer lists. They go when the snapshots before it have gone. */
    public static void retire(Draft draft, SnapshotInfo snapshot, List<Manifest> dropped) {
        Packer out = new Packer();
        dropped.stream().map(Manifest::path).filter(Manifests::isCatalogs).forEach(out::text);
        if (out.pack().length > 0) {
            draft.lineage()
                    .rows()
                    .put(
                            RowKind.RETIRED
                                    .of(draft.tableId())
                                    .fixed(snapshot.id())
                                    .pack(),
                            out.pack());
        }
    }

    /** Whether it would remove anything. */
    public boolean isDue() {
        return due != null && (!found.isEmpty() || hasLapsedTags);
    }

    /** Until when no other would remove anything from the same version, or 0 if that is not known. */
    public long restsUntilMillis() {
        return due == null || isDue() || hasLapsingHolds ? 0 : due.sameUntilMillis();
    }

    /** Whether it should be applied again, once its last batch has landed. */
    public boolean hasNextBatch() {
        return !overtaken && batches.hasNext();
    }

    /** Whether it left snapshots for another search. */
    public boolean hasMore() {
        return overtaken || found.size() == MAX_SNAPSHOTS_PER_SEARCH;
    }

    @Override
    public boolean needsFile() {
        return false;
    }

    @Override
    public void applyTo(Draft draft, Uploads uploads) {
        draft.collectAfter(grace);
        List<Found> batch = batches.hasNext() ? batches.next() : List.of();
        List<Found> expired = requireNonNull(due).in(draft, retention.apply(draft), batch);
        overtaken = expired == null;
        if (!overtaken && hasLapsedTags) {
            DroppedBranches.lapsedTags(draft).forEach(draft::removeRef);
        }
        if (expired == null || expired.isEmpty()) {
            return;
        }

        // The collector finds data files through the lists and manifests, and deletes those itself.
        if (!draft.isCollected() && allowsGc.test(draft.definition())) {
            collectGarbage(draft, expired);
        }
        draft.removeSnapshots(expired.stream().map(Found::id).toList(), requireNonNull(mentions));
    }

    private static Set<Long> idsOf(List<Found> snapshots) {
        return snapshots.stream().map(Found::id).collect(Collectors.toSet());
    }

    /**
     * By the head of each branch, the oldest serial that a sink would walk back to. Spark needs no such help, since its
     * repeated epoch is a replay. No sink holds a history that has outgrown its file, which it could not load anyway.
     */
    private Map<Long, Long> heldBySinks(Draft draft) {
        Lineage table = draft.lineage();
        Map<Long, Long> held = new HashMap<>();
        for (SinkCheckpoint checkpoint : checkpoints) {
            // Kafka Connect builds its commits anew, so nothing but that snapshot tells it which files it has added.
            long since = checkpoint.isKafkas() ? Long.MIN_VALUE : draft.nowMillis() - STREAM_RETENTION.toMillis();
            if (checkpoint.atMillis() <= since || checkpoint.isSparks()) {
                continue;
            }
            SinkCheckpoints.soughtBy(checkpoint, table, since)
                    .forEach(sought -> draft.refs().values().stream()
                            .filter(ref -> table.isAncestor(sought, ref.snapshotId()))
                            .forEach(ref -> held.merge(ref.snapshotId(), sought.serial(), Math::min)));
        }
        return held.isEmpty() || draft.fitsInFile() ? held : Map.of();
    }

    private static void collectGarbage(Draft draft, List<Found> expired) {
        Lineage table = draft.lineage();
        // A manifest that a snapshot retired is unused only if everything that stays descends from that snapshot.
        Set<Long> gone = idsOf(expired);
        long oldestKept = draft.list(ListKind.SNAPSHOTS)
                .streamFrom(0)
                .filter(entry -> !gone.contains(entry.snapshotId()))
                .map(entry -> table.landed(entry.snapshotId()))
                .mapToLong(landed -> landed == null ? 0 : landed.serial())
                .findFirst()
                .orElse(0);
        for (Found snapshot : expired) {
            Lineage.Landed landed = table.landed(snapshot.id());
            if (landed == null) {
                return; // Another node has expired it since this draft's base, so the draft cannot land.
            }
            // A registered table's files may also belong to the table that it was copied from.
            if (Manifests.isCatalogs(snapshot.manifestList())
                    && landed.source() != Snapshots.sourceOf(snapshot.manifestList())) {
                Garbage.add(draft, snapshot.manifestList(), Grace.USUAL.millis());
            }
            byte[] retired = table.rows()
                    .get(RowKind.RETIRED
                            .of(draft.tableId())
                            .fixed(snapshot.id())
                            .pack());
            if (retired != null && landed.serial() < oldestKept && draft.isOneRunSince(landed.serial())) {
                new Unpacker(retired)
                        .untilEnd(Unpacker::text)
                        .forEach(file -> Garbage.add(draft, file, Grace.USUAL.millis()));
            }
        }
    }
}
