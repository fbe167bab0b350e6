package io.waybill.tables.commit.rebase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.FirstTry;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.types.CheckCompatibility;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/** When a commit may land on a newer snapshot than the one it was built on. Any doubt is a conflict. */
public final class RebaseRules {
    private RebaseRules() {}

    /** The base must be an ancestor of the head, with no commit of the same stream in between. */
    public static void requireLineage(
            Lineage table, @Nullable Long baseId, @Nullable Long headId, Map<String, String> summary) {
        Lineage.Landed base = baseId == null ? null : table.landed(baseId);
        if (baseId != null && (base == null || !table.isAncestor(base, headId))) {
            throw Refusal.lostRace(
                    "Cannot rebase: snapshot %d is not a known ancestor of %d".formatted(baseId, headId));
        }
        if (SinkCheckpoints.movedSince(table, summary, base == null ? 0 : base.serial())) {
            throw Refusal.lostRace("Cannot rebase: the same stream has committed since snapshot " + baseId);
        }
    }

    /** Reads what a rebase needs. If the catalog cannot, as when it is encrypted, the writer may, and can try again. */
    public static <T> T orConflict(Supplier<T> read) {
        try {
            return read.get();
        } catch (Refusal e) {
            throw Refusal.lostRace("Cannot rebase: " + e.reason());
        }
    }

    /**
     * A branch after an append or compaction that may be rebased: only its snapshot changes. PyIceberg sends no
     * retention, and any writer may send one that is out of date.
     */
    public static SnapshotRef advance(String name, SnapshotRef current, SnapshotRef sent, boolean overtaken) {
        if (current.isTag()) {
            throw Refusal.conflict("Cannot rebase: " + name + " is a tag");
        }
        boolean asksForNoChange = Stream.<Function<SnapshotRef, @Nullable Number>>of(
                        SnapshotRef::minSnapshotsToKeep, SnapshotRef::maxSnapshotAgeMs, SnapshotRef::maxRefAgeMs)
                .allMatch(
                        field -> field.apply(sent) == null || Objects.equals(field.apply(sent), field.apply(current)));
        if (asksForNoChange) {
            return SnapshotRef.builderFrom(current, sent.snapshotId()).build();
        }
        if (overtaken) {
            throw Refusal.lostRace("Cannot rebase: the commit would change the retention of branch " + name);
        }
        return sent;
    }

    /**
     * Files that were written with one schema must be valid rows of the current one.
     *
     * @param readsFiles whether the files themselves will be asked for nulls in a column that has become required
     */
    public static void requireSchema(Definition table, @Nullable Integer schemaId, boolean readsFiles) {
        if (schemaId != null && schemaId != table.metadata().currentSchemaId()) {
            Schema written = table.schema(schemaId);
            if (written == null) {
                throw schemaChanged("schema " + schemaId + " is unknown");
            }
            requireSchema(table, written, readsFiles);
        }
    }

    public static void requireSchema(Definition table, Schema written, boolean readsFiles) {
        Schema current = withoutDefaulted(table.metadata().schema(), written);
        List<String> errors = readsFiles
                ? CheckCompatibility.typeCompatibilityErrors(current, written, false)
                : CheckCompatibility.writeCompatibilityErrors(current, written, false);
        if (!errors.isEmpty()) {
            throw schemaChanged(errors.getFirst());
        }
    }

    public static Refusal schemaChanged(String how) {
        return Refusal.conflict("Cannot rebase: " + Promotions.SCHEMA_CHANGED + ": " + how);
    }

    /** Leaves out the columns that are new since the other schema and for which older files read a default. */
    private static Schema withoutDefaulted(Schema current, Schema written) {
        Set<Integer> defaulted = TypeUtil.indexById(current.asStruct()).values().stream()
                .filter(field -> field.initialDefaultLiteral() != null && written.findField(field.fieldId()) == null)
                .map(NestedField::fieldId)
                .collect(Collectors.toSet());
        return defaulted.isEmpty() ? current : TypeUtil.selectNot(current, defaulted);
    }

    /**
     * A snapshot's files must be what its summary made it out to be, since that decided how far it may move.
     *
     * @param isValidated whether its own checks have passed, so that its summary decided nothing
     */
    public static void requireFiles(Delta delta, int formatVersion, boolean isValidated) {
        if (!delta.exact()) {
            throw Refusal.lostRace(
                    "Cannot rebase: snapshot " + delta.snapshot().id() + " does not declare all its changes");
        }
        requireRenumberable(delta, formatVersion);
        List<FileEntry> deletes = Delta.filter(delta.added(), file -> !file.isData());
        if (!isValidated && !deletes.isEmpty() && !mayAdd(deletes, delta)) {
            throw Refusal.lostRace(
                    "Cannot rebase: the deletes of snapshot " + delta.snapshot().id() + " only fit its own parent");
        }
    }

    private static boolean mayAdd(List<FileEntry> deletes, Delta delta) {
        return switch (WriteKind.of(delta.snapshot(), false)) {
            case STREAMED_UPSERT -> {
                Set<String> own = Delta.identities(delta.added());
                yield delta.removed().stream().noneMatch(FileEntry::isData)
                        && deletes.stream()
                                .map(FileEntry::referencedFile)
                                .allMatch(target -> target == null || own.contains(target));
            }
            case COMPACTION ->
                deletes.stream().allMatch(file -> file.deletesByEquality() && keepsItsReach(file, delta));
            case COMPACTION_OF_DELETES ->
                deletes.stream().allMatch(file -> !file.deletesByEquality() || keepsItsReach(file, delta));
            case ROW_LEVEL, OPAQUE -> deletes.stream().noneMatch(FileEntry::deletesByEquality);
            case BLIND_APPEND, INSERT_OR_MERGE, UNPROVEN_APPEND, PINNED -> false;
        };
    }

    /** An equality delete that states an earlier sequence number reaches none of the rows that have come since. */
    private static boolean keepsItsReach(FileEntry deletes, Delta delta) {
        return requireNonNullElse(deletes.dataSequenceNumber(), Long.MAX_VALUE)
                < delta.snapshot().sequenceNumber();
    }

    /**
     * A file that spells out its row ids, or that is added undeclared, would keep numbers that a rival has taken. A snapshot
     * may leave manifests out undeclared, if its own hold only the files that it adds.
     */
    public static void requireRenumberable(Delta delta, int formatVersion) {
        if (formatVersion >= 3
                && Iterables.any(
                        delta.added(), file -> !file.isData() && !file.isVector() && !file.deletesByEquality())) {
            throw Refusal.lostRace("Cannot rebase: the table now takes deletion vectors, and no position delete file");
        }
        long id = delta.snapshot().id();
        boolean declaresNewFiles = delta.exact()
                || delta.created().stream()
                        .allMatch(own -> own.manifest().snapshotId() == id
                                && own.entries().stream().allMatch(entry -> entry.wasAddedBy(id)));
        if (!declaresNewFiles || delta.added().stream().anyMatch(FileEntry::hasRowId)) {
            throw Refusal.lostRace(
                    "Cannot rebase: the files of snapshot " + delta.snapshot().id() + " cannot be given new numbers");
        }
    }

    /**
     * For a snapshot whose parent, in the same request, got another sequence number. A rewritten file that states the
     * old one would change places with that parent's files, and so be reached by other deletes.
     */
    public static void requireNoEarlierNumbers(Delta delta) {
        if (delta.added().stream()
                .anyMatch(file ->
                        file.effectiveSequenceNumber() < delta.snapshot().sequenceNumber())) {
            throw Refusal.lostRace("Another commit has taken a sequence number that the files of snapshot "
                    + delta.snapshot().id() + " state");
        }
    }

    /**
     * For a snapshot that rewrites files which earlier steps of its request added. It states the number that they had at
     * its first try. If they have moved up since, their deletes would miss their rows, or reach rows that came after them.
     *
     * @return the number that its files must state instead, or null if theirs will do
     * @throws Refusal if no one number is known to be right
     */
    public static @Nullable Long numberForRewrite(
            Delta delta, Supplier<List<Delta>> earlierSteps, Supplier<Optional<FirstTry>> firstTry, Lineage table) {
        if (delta.removed().isEmpty()) {
            return null;
        }
        Map<Boolean, Long> leastByIsData = delta.added().stream()
                .collect(Collectors.toMap(
                        FileEntry::isData,
                        file -> requireNonNullElse(file.dataSequenceNumber(), Long.MAX_VALUE),
                        Math::min));
        if (leastByIsData.values().stream().allMatch(stated -> stated == Long.MAX_VALUE)) {
            return null;
        }
        Set<String> replaced = Delta.identities(delta.removed());
        boolean addsRows = false;
        boolean deletesByEquality = false;
        boolean rowsFallBehind = false;
        boolean deletesFallBehind = false;
        Long ofAllReplaced = null;
        long ofNewestReplaced = 0;
        List<Long> numbers = new ArrayList<>();
        for (Delta step : earlierSteps.get()) {
            long number = numberOf(step, table);
            numbers.add(number);
            for (FileEntry file : step.added()) {
                if (replaced.contains(file.identity())) {
                    ofNewestReplaced = Math.max(ofNewestReplaced, number);
                }
                addsRows |= file.isData();
                deletesByEquality |= file.deletesByEquality();
                boolean fallsBehind = replaced.contains(file.identity())
                        && leastByIsData.getOrDefault(file.isData(), number) < number;
                rowsFallBehind |= fallsBehind && file.isData();
                deletesFallBehind |= fallsBehind && !file.isData();
            }
            if (Delta.identities(Delta.filter(step.added(), file -> file.dataSequenceNumber() == null))
                    .containsAll(replaced)) {
                ofAllReplaced = number;
            }
        }
        if (!(rowsFallBehind && deletesByEquality) && !(deletesFallBehind && addsRows)) {
            return null;
        }
        if (delta.added().stream().map(FileEntry::dataSequenceNumber).distinct().count() == 1) {
            // Files that replace files of one number meet the same rows and deletes, if they take that number.
            if (ofAllReplaced != null) {
                return ofAllReplaced;
            }
            Long stated = leastByIsData.get(true);
            Long number = stated == null ? null : ofSameStep(stated, numbers.reversed(), firstTry.get());
            if (number != null && number >= ofNewestReplaced) {
                return number;
            }
        }
        throw Refusal.conflict(
                "Snapshot %d rewrites files of its own transaction under a sequence number that they no longer have. Commit it by itself"
                        .formatted(delta.snapshot().id()));
    }

    /**
     * The present number of the step that had a stated one. Rows that take it keep their place among the transaction's deletes.
     * They would pass a rival's, but {@link #requireNoUnseenDeletes} has found none.
     */
    private static @Nullable Long ofSameStep(long stated, List<Long> numbers, Optional<FirstTry> firstTry) {
        return firstTry.map(first -> stated - first.firstNumber())
                .filter(step -> step >= 0 && step < numbers.size())
                .map(step -> numbers.get(step.intValue()))
                .orElse(null);
    }

    /**
     * For a retry of a compaction that follows other steps of its request. Its writer may have looked for rivals only since
     * one of those steps, and so found none. Any deletes since its {@link FirstTry} are a rival's. If that is not known,
     * the number that it states bounds it, since each step took one.
     *
     * @param earlierSteps the latest first
     */
    public static void requireNoUnseenDeletes(
            Definition table,
            Delta delta,
            Supplier<List<Delta>> earlierSteps,
            Supplier<Optional<FirstTry>> firstTry,
            Manifests manifests) {
        Optional<Long> stated = delta.added().stream()
                .filter(FileEntry::isData)
                .map(FileEntry::dataSequenceNumber)
                .filter(Objects::nonNull)
                .min(Long::compare);
        List<Delta> steps = stated.isEmpty() || delta.removed().isEmpty() ? List.of() : earlierSteps.get();
        if (steps.isEmpty()) {
            return;
        }
        long number = stated.orElseThrow();
        long seen = firstTry.get()
                .map(first -> Math.min(first.baseNumber(), number - 1))
                .orElse(number - steps.size());
        List<Manifest> newer = steps.getLast().parentList().stream()
                .filter(manifest -> !manifest.isData() && manifest.sequenceNumber() > seen)
                .toList();
        try {
            requireNoDeletesAfter(table, delta, newer, seen, manifests);
        } catch (Refusal _) {
            // No further retry of the same steps can win, so it must not wait for a turn.
            throw Refusal.conflict(
                    "Snapshot %d rewrites files in a transaction, and may have missed a rival's deletes. Commit it by itself"
                            .formatted(delta.snapshot().id()));
        }
    }

    /**
     * For a later step of an overtaken transaction. Its first try may have dropped an earlier step's equality deletes, since
     * no older rows were left. Iceberg's library does not look again, though a rival's rows are older too.
     *
     * @param onto the list of the parent that it lands on
     */
    public static void requireOwnDeletesKept(
            Delta delta, Supplier<List<Delta>> earlierSteps, List<Manifest> onto, Lineage table) {
        Set<String> dropped = Delta.identities(Delta.filter(delta.removed(), FileEntry::deletesByEquality));
        boolean rewritesThem = delta.snapshot().is(DataOperations.REPLACE)
                && delta.added().stream().anyMatch(FileEntry::deletesByEquality);
        if (dropped.isEmpty() || rewritesThem) {
            return;
        }
        long ofOldestRows = onto.stream()
                .filter(manifest -> manifest.isData() && manifest.hasLiveFiles())
                .mapToLong(Manifest::minSequenceNumber)
                .min()
                .orElse(Long.MAX_VALUE);
        if (earlierSteps.get().stream()
                .filter(step -> step.added().stream().map(FileEntry::identity).anyMatch(dropped::contains))
                .anyMatch(step -> numberOf(step, table) > ofOldestRows)) {
            throw Refusal.conflict(
                    "Snapshot %d drops its own transaction's equality deletes, which may reach a rival's rows. Commit it by itself"
                            .formatted(delta.snapshot().id()));
        }
    }

    private static long numberOf(Delta step, Lineage table) {
        return requireNonNull(table.landed(step.snapshot().id())).receipt().sequenceNumber();
    }

    /** A compaction's new files hold the rows as of its base, so a later delete in its old files would be undone. */
    public static void requireNoNewDeletes(
            Definition table, Delta delta, List<Manifest> onto, long baseSequence, Manifests manifests) {
        if (!delta.removed().isEmpty()) {
            requireNoDeletesAfter(table, delta, newerDeletes(delta, onto), baseSequence, manifests);
        }
    }

    private static void requireNoDeletesAfter(
            Definition table, Delta delta, List<Manifest> ofDeletes, long baseSequence, Manifests manifests) {
        Set<String> replaced = Delta.identities(delta.removed());
        // Equality deletes still reach new files that keep an old sequence number.
        boolean keepsSequence = delta.added().stream()
                .allMatch(file -> requireNonNullElse(file.dataSequenceNumber(), Long.MAX_VALUE) <= baseSequence);
        for (Optional<Refusal> found :
                orConflict(() -> manifests.warehouse().parallel().map(ofDeletes, manifest -> {
                    AtomicReference<@Nullable Refusal> first = new AtomicReference<>();
                    DecodedFile.forEach(
                            table,
                            manifest,
                            manifests.open(manifest),
                            entry -> entry.isLive()
                                    && !entry.isData()
                                    && requireNonNullElse(entry.fileSequenceNumber(), Long.MAX_VALUE) > baseSequence,
                            (_, file) -> first.compareAndSet(
                                    null, conflictWith((DeleteFile) file, replaced, keepsSequence)));
                    return Optional.ofNullable(first.get());
                }))) {
            if (found.isPresent()) {
                throw found.get();
            }
        }
    }

    /** The manifests of a head that {@link #requireNoNewDeletes} opens. */
    public static List<Manifest> newerDeletes(Delta delta, List<Manifest> onto) {
        return Delta.without(onto, delta.parentList()).stream()
                .filter(manifest -> !manifest.isData())
                .toList();
    }

    private static @Nullable Refusal conflictWith(DeleteFile file, Set<String> replaced, boolean keepsSequence) {
        String target = ContentFileUtil.referencedDataFileLocation(file);
        if (target != null && replaced.contains(target)) {
            return Refusal.conflict("Cannot rebase: rows of " + target + " have been deleted meanwhile");
        }
        boolean mayApply = file.content() == FileContent.EQUALITY_DELETES ? !keepsSequence : target == null;
        return mayApply
                ? Refusal.lostRace("Cannot rebase: " + file.location() + " may delete rows of the compacted files")
                : null;
    }
}
