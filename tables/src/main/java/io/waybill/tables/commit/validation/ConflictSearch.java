package io.waybill.tables.commit.validation;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.validation.Rivals.Remover;
import io.waybill.tables.commit.validation.Rivals.Rival;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.manifest.Removals;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.KnownDirectories;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.ContentFile;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a file to which one of a commit's rivals did what a rule forbids.
 *
 * <p>A file that a rival added is either live in the head, or marked as deleted in the manifests of a later rival. Each
 * entry shows which snapshot added it. So the search reads the head's newer manifests, which merging keeps few, and those
 * of the rivals that removed files, unless {@link Removals} has kept them. It reads nothing for each append.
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
                parts.add(() -> searchLive(manifest));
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
        Removals removals = manifests.removals();
        long marked = 0;
        for (Manifest manifest : removals.manifestsOf(rival.receipt(), remover.manifestList(), beforeRead)) {
            marked += manifest.isData() ? requireNonNullElse(manifest.deletedFilesCount(), 0) : 0;
            List<Rule> applying = rulesFor(manifest, rival);
            if (!applying.isEmpty()) {
                removals.forEach(
                        table,
                        rival.receipt(),
                        manifest,
                        beforeRead,
                        (entry, file) -> judgeByAll(applying, entry, file, rival));
            }
        }
        if (marked < rival.lostData()) {
            doubt.set(Doubt.of("snapshot " + rival.id() + " does not show which files it removed"));
        }
    }

    private void searchLive(Manifest manifest) {
        List<Rule> applying = rulesFor(manifest, null);
        if (!applying.isEmpty()) {
            DecodedFile.forEach(
                    table,
                    manifest,
                    manifests.open(manifest, beforeRead),
                    entry -> entry.isLive() && rivals.adderOf(entry) != null,
                    (entry, file) -> judgeByAll(applying, entry, file, null));
        }
    }

    /** @param remover of the entries that are to be judged, unless those are live */
    private List<Rule> rulesFor(Manifest manifest, @Nullable Rival remover) {
        return rules.stream()
                .filter(rule -> remover != null || rule.event() != Rule.Event.DATA_REMOVED)
                .filter(rule -> rule.mayConcern(manifest))
                .toList();
    }

    private void judgeByAll(List<Rule> applying, FileEntry entry, ContentFile<?> file, @Nullable Rival remover) {
        if (!own.contain(entry.path())) {
            throw Doubt.of(entry.manifest().path() + " names a file that no commit gave this table");
        }
        applying.forEach(rule -> judge(rule, entry, file, remover));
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
