package io.waybill.tables.commit.runs;

import io.waybill.ledger.Ledger;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.commit.fileguard.OtherBranches;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a refusal from costing a table its files. A client deletes its commit's files after most refusals, and a commit that
 * {@link Repeats} did not recognise may still name live ones. The table's owner asks this before it refuses, and sends a 422
 * instead unless the files are known not to be live.
 */
public final class RefusalGuard {
    private final List<Addition> additions;
    private final List<String> statisticsFiles;
    private final boolean replacesTable;
    private final BiFunction<Lineage, Addition, @Nullable Long> predecessor;

    /** @param predecessor gives the snapshot whose files an addition would inherit */
    RefusalGuard(
            List<Addition> additions,
            List<String> statisticsFiles,
            boolean replacesTable,
            BiFunction<Lineage, Addition, @Nullable Long> predecessor) {
        this.additions = additions;
        this.statisticsFiles = statisticsFiles;
        this.replacesTable = replacesTable;
        this.predecessor = predecessor;
    }

    /** Refuses with a 422 if the table would suffer from the clean-up that follows the other refusal. */
    public void requireNoLiveFiles(Lineage table, Refusal otherwise, Ledger ledger) {
        Set<String> removed = new HashSet<>();
        for (Addition addition : additions) {
            Lineage.Landed landed = table.landed(addition.snapshotId());
            if (landed != null) {
                throw Refusal.alreadyCommitted(
                        "Snapshot " + addition.snapshotId() + " has already landed", landed.receipt());
            }
            if (keepsItsFiles(addition, otherwise)) {
                continue;
            }
            Addition.Files files = addition.files().get();
            removed.addAll(files.removed());
            Long head = predecessor.apply(table, addition);
            boolean isConflict = otherwise.problem() == Problem.CONFLICT;
            boolean followsConflict = otherwise.problem() == Problem.BAD_REQUEST && isQuestion(addition);
            // What is wrong with a question would only puzzle the client's user.
            Refusal shown = followsConflict ? Refusal.conflict("The commit has failed") : otherwise;
            if (isConflict || followsConflict) {
                FileGuard.requireNew(table, head, files.added(), removed, ledger.now());
            }
            if (!isConflict) {
                requireUnencrypted(table, head, otherwise);
            } else if (replacesTable) {
                // Iceberg's library sends a replacement of the table again unchanged, so a 409 would gain it nothing.
                requireNoneLive(table, table.headOf(SnapshotRef.MAIN_BRANCH), files.added(), otherwise, ledger.now());
            } else if (isCherryPick(addition)) {
                continue;
            }
            FileGuard.requireUnseen(table, files.added(), shown);
            if (otherwise.isFailedValidation()) {
                requireNoneLive(table, head, files.added(), otherwise, ledger.now());
            }
            if (isConflict || followsConflict) {
                OtherBranches.requireNoneHas(table, files, shown, ledger);
            } else if (!files.added().isEmpty()) {
                requireInNoOlderSnapshot(table, files, otherwise, ledger);
            }
        }
        if (otherwise.problem() != Problem.CONFLICT && !statisticsFiles.isEmpty()) {
            FileGuard.requireUnseen(table, statisticsFiles, otherwise);
            FileGuard.requireAllNoted(table, otherwise, ledger);
        }
    }

    /** A snapshot that added a file since it was written has left a note, so a young file without one is in none. */
    private static void requireInNoOlderSnapshot(
            Lineage table, Addition.Files files, Refusal otherwise, Ledger ledger) {
        try {
            FileGuard.requireAllNoted(table, otherwise, ledger);
        } catch (Refusal doubt) {
            // No bad or denied request is worth asking storage.
            if (!otherwise.isFailedValidation() || !files.areYoung(ledger.now())) {
                throw doubt;
            }
        }
    }

    /** Its sender has taken the files from the table and written none, and needs the 409 to try again. */
    private static boolean isCherryPick(Addition addition) {
        return addition.summary().containsKey(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
    }

    /**
     * After a conflict, Waybill's Java client asks whether its writer's run has landed by sending an append whose first
     * entry is empty. It takes the 400 for "no", so that must not depend on the table's age.
     */
    private static boolean isQuestion(Addition addition) {
        return addition.summary().containsKey(WriterSequence.NAME)
                && addition.files().get().added().indexOf("") == 0;
    }

    /** Refuses with a 422 a commit that will not be built again, if a head has one of its files, even one that it moves. */
    private static void requireNoneLive(
            Lineage table, @Nullable Long headId, List<String> files, Refusal otherwise, long nowMillis) {
        try {
            FileGuard.requireNew(table, headId, files, Set.of(), nowMillis);
        } catch (Refusal live) {
            // This is no repeat: the files have landed, but the rest of the commit has not.
            throw Refusal.cannotTell(otherwise.reason() + ". " + live.reason());
        }
    }

    /** Nothing shows which files an encrypted snapshot has. */
    private static void requireUnencrypted(Lineage table, @Nullable Long headId, Refusal otherwise) {
        SnapshotInfo head = table.snapshot(headId);
        if (head != null && head.keyId() != null) {
            throw Refusal.cannotTell(otherwise.reason() + ". The branch is encrypted, and may have these files");
        }
    }

    /** The files that its sender may delete at this refusal, in their canonical spelling. */
    public Set<String> filesAtRisk(Refusal refusal) {
        return additions.stream()
                .filter(addition -> !keepsItsFiles(addition, refusal))
                .flatMap(addition -> addition.files().get().added().stream())
                .map(Locations::canonical)
                .collect(Collectors.toSet());
    }

    /** A streaming sink deletes no data when it loses a race, and needs the 409 to find its earlier commit. */
    private static boolean keepsItsFiles(Addition addition, Refusal refusal) {
        return refusal.isLostRace() && SinkCheckpoints.areIn(addition.summary());
    }
}
