package io.waybill.tables.commit.validation;

import static java.util.Objects.requireNonNullElse;
import static org.apache.iceberg.SnapshotSummary.CREATED_MANIFESTS_COUNT;
import static org.apache.iceberg.SnapshotSummary.DELETED_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_DELETE_FILES_PROP;

import io.waybill.tables.Receipt;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/** A stretch of a branch's snapshots that a commit is to pass, read from the table's rows. */
final class Rivals {
    private static final int HEAP_BYTES_PER_SNAPSHOT = 400;

    /**
     * @param isUnseen whether it came after the parent that the commit's writer built on
     * @param lostData how many data files its summary says that it removed
     */
    record Rival(Receipt receipt, String operation, boolean isUnseen, long lostData) {
        long id() {
            return receipt.snapshotId();
        }

        boolean isSubjectTo(Rule rule) {
            return (rule.isFinal() || isUnseen) && !rule.harmless().contains(operation);
        }
    }

    /** One that may have removed files, which then only its own manifests show. */
    record Remover(Rival rival, String manifestList) {}

    private final Map<Long, Rival> byId = new HashMap<>();
    private final Map<Long, Rival> bySequenceNumber = new HashMap<>();
    private final List<Remover> removers = new ArrayList<>();

    void add(Lineage.Landed landed, SnapshotInfo snapshot, boolean isUnseen) {
        Reservation.take(HEAP_BYTES_PER_SNAPSHOT);
        Rival rival = new Rival(
                landed.receipt(),
                snapshot.summary().getOrDefault(SnapshotInfo.OPERATION, DataOperations.OVERWRITE),
                isUnseen,
                requireNonNullElse(snapshot.count(DELETED_FILES_PROP), 0L));
        byId.put(snapshot.id(), rival);
        bySequenceNumber.put(snapshot.sequenceNumber(), rival);
        if (mayRemoveFiles(snapshot)) {
            removers.add(new Remover(rival, snapshot.manifestList()));
        }
    }

    int size() {
        return byId.size();
    }

    boolean contain(long snapshotId) {
        return byId.containsKey(snapshotId);
    }

    List<Remover> removers() {
        return removers;
    }

    /** The one that added a file. An entry that marks it as deleted names the remover, so only its number can tell. */
    @Nullable
    Rival adderOf(FileEntry file) {
        Rival named = file.isLive() ? byId.get(file.snapshotId()) : null;
        Long number = file.fileSequenceNumber();
        if (named != null
                && (file.wasAddedBy(named.id()) || number == null || number == named.receipt.sequenceNumber())) {
            return named;
        }
        return number == null || number == 0 ? null : bySequenceNumber.get(number);
    }

    /** Whether one of them may have added a file that is gone again, and whose entry has no number to tell by. */
    boolean mayHaveAdded(FileEntry file) {
        Long number = file.fileSequenceNumber();
        return !file.isLive() && (number == null || (number == 0 && bySequenceNumber.containsKey(0L)));
    }

    /** Only Iceberg's library and this catalog count manifests in a summary, and both count every file that they remove. */
    private static boolean mayRemoveFiles(SnapshotInfo snapshot) {
        Map<String, String> summary = snapshot.summary();
        return summary.containsKey(DELETED_FILES_PROP)
                || summary.containsKey(REMOVED_DELETE_FILES_PROP)
                || !(snapshot.is(DataOperations.APPEND) || summary.containsKey(CREATED_MANIFESTS_COUNT));
    }
}
