package io.waybill.tables.cleanup;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Uploads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Sends the deletions of one {@link LockedBatch} to storage, and knows afterwards which of them may still be on their way. */
final class Deletions {
    private static final long TIME_TO_START_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final int TRIES_PER_FILE = 3;

    /** S3 takes 1,000, but counts each as a write. A batch that it slows down or times out leaves all its names in doubt. */
    private static final int FILES_PER_REQUEST = 250;

    private final Ledger ledger;
    private final PacedStorage storage;
    private final long startMillis;
    private final Set<String> gone = ConcurrentHashMap.newKeySet();
    /** The files for which some request has had no answer, whatever became of later ones. */
    private final Set<String> unanswered = ConcurrentHashMap.newKeySet();

    private final Set<String> denied = ConcurrentHashMap.newKeySet();

    Deletions(Ledger ledger, PacedStorage storage, long startMillis) {
        this.ledger = ledger;
        this.storage = storage;
        this.startMillis = startMillis;
    }

    /** In any order, in bulk where storage allows. Returns the files that storage will not delete. */
    List<String> deleteAll(List<String> files) {
        if (files.size() <= 2 || !storage.warehouse().deletesInBulk()) {
            storage.warehouse().parallel().forEach(files, this::delete);
        } else {
            // Iceberg's bulk deletion does not say why it failed. One file goes alone, so that a denial of all puts
            // none in doubt.
            delete(files.getFirst());
            for (List<String> some : Lists.partition(files.subList(1, files.size()), FILES_PER_REQUEST)) {
                if (denied.contains(files.getFirst()) || !deleteInBulk(some)) {
                    storage.warehouse().parallel().forEach(some, this::delete);
                }
            }
        }
        return files.stream().filter(denied::contains).toList();
    }

    /** Returns whether all are gone. If not, only a request for each file shows which. */
    private boolean deleteInBulk(List<String> files) {
        storage.paceBulkDeletion(files.size());
        requireTimeToStart();
        unanswered.addAll(files);
        try {
            storage.warehouse().deleteInBulk(files);
        } catch (StorageException e) {
            if (e.wasDenied()) {
                files.forEach(this::noteAnswer);
            }
            return false;
        }
        files.forEach(this::noteAnswer);
        count(files);
        return true;
    }

    /** The answer that a foreign FileIO gives may be to its second try, while its first is still on the way. */
    private void noteAnswer(String file) {
        if (!storage.hidesRetries()) {
            unanswered.remove(file);
        }
    }

    /** The files that are not known to be gone, though a request to delete them may yet reach storage. */
    Set<String> failed() {
        return Sets.difference(unanswered, gone);
    }

    /** The names that no table may gain. Nobody writes one of the catalog's again, so those are free once they are gone. */
    Set<String> unanswered() {
        return Sets.filter(unanswered, file -> !isGoneForGood(file));
    }

    /** What takes the place of the batch's row among the {@link UnfinishedDeletions}. */
    List<Edit> outcome() {
        List<Edit> edits = new ArrayList<>();
        unanswered().forEach(file -> edits.add(new Edit.Put(unansweredKey(file), new byte[0])));
        gone.stream()
                .filter(this::isGoneForGood)
                .map(Deletions::unansweredKey)
                .filter(key -> ledger.rows().get(key) != null)
                .forEach(key -> edits.add(new Edit.Delete(key)));
        return edits;
    }

    /** It tries again itself, since a FileIO that did so would hide that the first try is still on its way. */
    private void delete(String file) {
        for (int tries = 1; ; tries++) {
            storage.pace();
            requireTimeToStart();
            boolean isFirst = unanswered.add(file);
            try {
                storage.warehouse().delete(file);
                if (isFirst) {
                    noteAnswer(file);
                }
                count(List.of(file));
                return;
            } catch (StorageException e) {
                if (e.wasDenied()) {
                    if (isFirst) {
                        noteAnswer(file);
                    }
                    denied.add(file);
                    storage.warnOfRefusal(e);
                    return;
                }
                if (tries == TRIES_PER_FILE) {
                    throw e;
                }
            }
        }
    }

    private void count(List<String> deleted) {
        gone.addAll(deleted);
        storage.countDeleted(deleted.size());
    }

    private boolean isGoneForGood(String file) {
        return gone.contains(file) && Uploads.isWrittenOnce(file);
    }

    private void requireTimeToStart() {
        Parallel.await(ledger.sync());
        if (ledger.now() > startMillis + TIME_TO_START_MILLIS) {
            throw new UnavailableException("Deleting a batch of files has taken too long");
        }
    }

    private static byte[] unansweredKey(String file) {
        return UnfinishedDeletions.unansweredKey(DeletionLocks.hash(file));
    }
}
