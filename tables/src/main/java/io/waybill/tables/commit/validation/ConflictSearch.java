package io.waybill.tables.commit.validation;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.validation.Rivals.Remover;
import io.waybill.tables.commit.validation.Rivals.Rival;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.KnownDirectories;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a file to which one of a commit's rivals did what a rule forbids.
 *
 * <p>A file that a rival added is either live in the head, or marked as deleted in the manifests of a later rival. Each
 * entry shows which snapshot added it. So the search reads the head's newer manifests, which merging keeps few, and those
 * of the rivals that removed files. It reads nothing for each append.
 */
final class ConflictSearch {
    private final Definition table;
    private final KnownDirectories own;
    private final Manifests manifests;
    private final List<Rule> rules;
    private final Rivals rivals;
    private final Runnable beforeRead;
    private final AtomicReference<@Nullable Refusal> conflict = new AtomicReference<>();
    private final AtomicReference<@Nullable Refusal> doubt = new AtomicReference<>();

    /** @param beforeRead runs before each wait for storage, and may refuse it */
    ConflictSearch(
            Definition table,
            KnownDirectories own,
            Manifests manifests,
            List<Rule> rules,
            Rivals rivals,
            Runnable beforeRead) {
        this.table = table;
        this.own = own;
        this.manifests = manifests;
        this.rules = rules;
        this.rivals = rivals;
        this.beforeRead = beforeRead;
    }

    /** The commit's refusal, or null if it may land on the head that has this list. */
    @Nullable
    Refusal run(List<Manifest> head) {
        List<Runnable> parts = new ArrayList<>();
        for (Manifest manifest : head) {
            if (rivals.contain(manifest.snapshotId()) && manifest.hasLiveFiles()) {
                parts.add(() -> search(manifest, FileEntry::isLive, null));
            }
        }
        rivals.removers().forEach(remover -> parts.add(() -> searchRemoved(remover)));
        manifests.warehouse().parallel().forEach(parts, this::runUnlessRefused);
        return conflict.get() != null ? conflict.get() : doubt.get();
    }

    /** A table may have far more files than one request has memory for, so each part reserves its own. */
    private void runUnlessRefused(Runnable part) {
        try {
            if (conflict.get() == null) {
                var _ = Doubt.unlessRead(() -> Reservation.apart(() -> {
                    part.run();
                    return true;
                }));
            }
        } catch (Refusal unreadable) {
            doubt.set(unreadable);
        }
    }

    private void searchRemoved(Remover remover) {
        Rival rival = remover.rival();
        List<Manifest> list = manifests.parents().listAtHand(rival.receipt());
        if (list == null) {
            beforeRead.run();
            list = ManifestListReader.read(
                    remover.manifestList(), manifests.warehouse().read(remover.manifestList()));
        }
        long marked = 0;
        for (Manifest manifest : list) {
            if (manifest.snapshotId() == rival.id() && manifest.hasDeletedFiles()) {
                marked += manifest.isData() ? requireNonNullElse(manifest.deletedFilesCount(), 0) : 0;
                // PyIceberg marks a deleted entry with the snapshot that had added it, and no writer carries one over.
                search(manifest, entry -> !entry.isLive(), rival);
            }
        }
        if (marked < rival.lostData()) {
            doubt.set(Doubt.of("snapshot " + rival.id() + " does not show which files it removed"));
        }
    }

    /** @param remover of the wanted entries, unless those are live */
    private void search(Manifest manifest, Predicate<FileEntry> wanted, @Nullable Rival remover) {
        List<Rule> applying = rules.stream()
                .filter(rule -> remover != null || rule.event() != Rule.Event.DATA_REMOVED)
                .filter(rule -> rule.mayConcern(manifest))
                .toList();
        if (applying.isEmpty()) {
            return;
        }
        AvroFile file = manifests.atHand(manifest);
        if (file == null) {
            beforeRead.run();
            file = manifests.fetch(manifest.path());
        }
        DecodedFile.forEach(
                table,
                manifest,
                file,
                entry -> wanted.test(entry) && (remover != null || rivals.adderOf(entry) != null),
                (entry, decoded) -> {
                    if (!own.contain(entry.path())) {
                        throw Doubt.of(manifest.path() + " names a file that no commit gave this table");
                    }
                    applying.forEach(rule -> judge(rule, entry, decoded, remover));
                });
    }

    private void judge(Rule rule, FileEntry entry, ContentFile<?> file, @Nullable Rival remover) {
        Rival author = rule.event() == Rule.Event.DATA_REMOVED ? remover : rivals.adderOf(entry);
        if (author == null) {
            if (rivals.mayHaveAdded(entry) && rule.concerns(file)) {
                doubt.set(Doubt.of("nothing shows when " + entry.path() + " was added"));
            }
        } else if (author.isSubjectTo(rule) && rule.concerns(file)) {
            String found = "%s: %s, in snapshot %d".formatted(rule.complaint(), entry.path(), author.id());
            if (rule.isFinal()) {
                conflict.compareAndSet(null, Refusal.failedValidation(found));
            } else {
                doubt.set(Doubt.of(found));
            }
        }
    }
}
