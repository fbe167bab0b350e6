package io.waybill.tables.commit.rebase;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.append.WritersTypes;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.FileStream;
import io.waybill.tables.manifest.LiveFile;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.manifest.SplitBuilder;
import io.waybill.tables.manifest.WrittenSchema;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.KnownDirectories;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** Carries what a snapshot changed over to another parent. Whether that is right is for {@link RebaseRules} to say. */
public final class ManifestRebaser {
    private final Delta delta;
    private final Corrections corrections;
    private final boolean rebased;
    private final Definition table;
    private final Draft draft;
    private final Manifests manifests;
    private final @Nullable Opener validated;
    private final Uploads uploads;
    private final long snapshotId;
    private final long sentSequence;
    private final long sequence;

    private final List<Manifest> created = new ArrayList<>();
    private final Map<String, Manifest> kept = new LinkedHashMap<>();
    private final Map<String, AvroFile> contents = new HashMap<>();

    /**
     * The new snapshot's own manifests, and those of its new parent that it keeps.
     *
     * @param contents by path, those of its own that are at hand
     * @param isOnHead whether it goes on the branch's head, whatever its writer saw. One that stays on its own parent
     *     merges no manifests, since its child may replace them in a way that cannot be moved
     */
    public record Result(
            List<Manifest> created, List<Manifest> kept, Map<String, AvroFile> contents, boolean isOnHead) {
        public Result(List<Manifest> created, List<Manifest> kept, Map<String, AvroFile> contents) {
            this(created, kept, contents, true);
        }
    }

    /**
     * What the writer has stated wrongly of the files that it adds.
     *
     * @param sizes by path, the true ones
     * @param dataSequenceNumber the one that all must have, or null if theirs are right
     * @param falseBounds by path, the columns whose bounds must go
     */
    public record Corrections(
            Map<String, Long> sizes, @Nullable Long dataSequenceNumber, SetMultimap<String, Integer> falseBounds) {}

    /** Gives a validated commit, from memory, those of its new parent's manifests that may hold files to remove. */
    public interface Opener {
        List<AvroFile> open(List<Manifest> suspects);
    }

    private ManifestRebaser(
            Delta delta,
            Corrections corrections,
            boolean rebased,
            Draft draft,
            int formatVersion,
            Manifests manifests,
            @Nullable Opener validated,
            Uploads uploads) {
        this.validated = validated;
        this.delta = delta;
        this.corrections = corrections;
        this.rebased = rebased;
        this.table = draft.definition();
        this.draft = draft;
        this.sequence = formatVersion == 1 ? 0 : draft.lastSequenceNumber() + 1;
        this.manifests = manifests;
        this.uploads = uploads;
        this.snapshotId = delta.snapshot().id();
        this.sentSequence = delta.snapshot().sequenceNumber();
    }

    public static Result move(
            Delta delta,
            Corrections corrections,
            List<Manifest> onto,
            boolean rebased,
            Draft draft,
            int formatVersion,
            Manifests manifests,
            @Nullable Opener validated,
            Uploads uploads) {
        ManifestRebaser rebaser =
                new ManifestRebaser(delta, corrections, rebased, draft, formatVersion, manifests, validated, uploads);
        for (Manifest manifest : onto) {
            rebaser.kept.put(manifest.path(), manifest);
        }
        for (Manifest manifest : delta.needed().corrected()) {
            if (manifest.isSameAs(rebaser.kept.get(manifest.path()))) {
                rebaser.kept.put(manifest.path(), manifest);
            }
        }
        for (ManifestContent content : List.of(ManifestContent.DELETES, ManifestContent.DATA)) {
            if (!rebaser.graft(content)) {
                rebaser.rewrite(content);
            }
        }
        return new Result(rebaser.created, List.copyOf(rebaser.kept.values()), rebaser.contents, rebased);
    }

    /** Swaps the writer's manifests in whole, which works if the ones that they replace are untouched. */
    private boolean graft(ManifestContent content) {
        List<Manifest> replaced = replaced(delta, content);
        List<Contents> own = new ArrayList<>(delta.created());
        own.removeIf(it -> it.manifest().content() != content);
        if (!areUntouched(replaced, kept)
                || Iterables.any(own, this::needsRewriting)
                // Its entries of deleted files cannot be copied, but can be made anew from the parent's.
                || (delta.exact()
                        && !changesNoFile()
                        && Iterables.any(
                                own, it -> lacksRanges(it) && it.manifest().hasDeletedFiles()))
                || (content == ManifestContent.DELETES
                        && !delta.needed().files().isEmpty())) {
            return false;
        }
        boolean renumber = delta.staleFiles() && !replaced.isEmpty();
        if (renumber && !(delta.exact() && changesNoFile())) {
            return false;
        }
        replaced.forEach(manifest -> kept.remove(manifest.path()));
        if (renumber) {
            renumber(own, replaced);
        } else {
            Set<String> mislabelled = Delta.paths(Lists.transform(delta.mislabelled(), Contents::manifest));
            for (Contents it : own) {
                if (!mislabelled.contains(it.manifest().path()) || !relabel(it)) {
                    delta.requireNoKeptFileAdded(it);
                    adopt(it);
                }
            }
        }
        return true;
    }

    private static List<Manifest> replaced(Delta delta, ManifestContent content) {
        List<Manifest> replaced = new ArrayList<>(delta.dropped());
        replaced.removeIf(manifest -> manifest.content() != content || !manifest.hasLiveFiles());
        return replaced;
    }

    private static boolean areUntouched(List<Manifest> replaced, Map<String, Manifest> onto) {
        return Iterables.all(replaced, manifest -> manifest.isSameAs(onto.get(manifest.path())));
    }

    /**
     * The manifests of a head that a rebase onto it is likely to open.
     *
     * @param all whether to include those that it opens only if the writer's own manifests need correcting
     */
    public static List<Manifest> toOpen(Delta delta, List<Manifest> onto, boolean all) {
        Map<String, Manifest> byPath = new HashMap<>();
        onto.forEach(manifest -> byPath.put(manifest.path(), manifest));
        return Stream.of(ManifestContent.values())
                .filter(content -> all || !areUntouched(replaced(delta, content), byPath))
                .filter(content -> !removed(delta, content).isEmpty())
                .flatMap(content -> suspects(delta, onto, content, true).stream())
                .toList();
    }

    private static Set<String> removed(Delta delta, ManifestContent content) {
        return Delta.identities(
                Delta.filter(delta.removed(), file -> file.isData() == (content == ManifestContent.DATA)));
    }

    /**
     * The files to remove are in the manifests that the writer replaced, or in what those were copied or rewritten into
     * since. An earlier step's merge may also have been undone here, and any manifest can then be the one.
     */
    private static List<Manifest> suspects(
            Delta delta, Collection<Manifest> onto, ManifestContent content, boolean rebased) {
        Set<Long> authors = delta.dropped().stream().map(Manifest::snapshotId).collect(Collectors.toSet());
        Set<String> replaced = Delta.paths(delta.dropped());
        Set<String> known = Delta.paths(delta.parentList());
        return onto.stream()
                .filter(it -> it.content() == content)
                .filter(it -> replaced.contains(it.path())
                        || (!known.contains(it.path())
                                && (!rebased || it.hasExistingFiles() || authors.contains(it.snapshotId()))))
                .toList();
    }

    private boolean changesNoFile() {
        return delta.added().isEmpty()
                && delta.removed().isEmpty()
                && delta.needed().files().isEmpty();
    }

    /** Copies manifests that only regroup the parent's files, with the numbers that the parent gives those files. */
    private void renumber(List<Contents> own, List<Manifest> replaced) {
        Map<String, FileEntry> parents = new HashMap<>();
        manifests.warehouse().parallel().map(replaced, manifests::entries).stream()
                .flatMap(List::stream)
                .filter(FileEntry::isLive)
                .forEach(file -> {
                    if (parents.put(file.identity(), file) != null) {
                        throw cannotMove(delta);
                    }
                });
        for (Contents it : own) {
            Manifest source = it.manifest();
            created.addAll(copy(
                    source,
                    builder -> LiveFile.open(source, it.file(), table.formatVersion(), specOf(source))
                            .forEach(live -> builder.of(live)
                                    .keep(live.numberedAs(requireNonNull(
                                            parents.get(live.entry().identity())))))));
        }
    }

    /**
     * Takes one of the writer's manifests whole. Clients cache list entries by path, and would write the old numbers
     * back, so a manifest that gets new ones is copied. So is one that lacks field ids.
     */
    private void adopt(Contents own) {
        Manifest manifest = own.manifest();
        boolean lacksIds = WrittenSchema.lacksIds(own.file());
        AvroFile file = lacksIds
                ? WrittenSchema.requireManifest(own.file(), table.metadata().spec(manifest.partitionSpecId()))
                : own.file();
        if (manifest.snapshotId() != snapshotId) {
            Manifest earlier = lacksIds ? upload(manifest, file) : manifest;
            kept.put(earlier.path(), earlier);
            return;
        }
        if (lacksRanges(own) && !manifest.hasDeletedFiles() && copyInParts(own, _ -> {})) {
            return;
        }
        if (manifest.sequenceNumber() != sequence
                || own.isTransient()
                || lacksIds
                || (table.formatVersion() >= 3 && manifest.isData())) {
            manifest = upload(manifest, file).withFirstRowId(null);
        }
        created.add(manifest.unnumbered(own.entries()));
        contents.put(manifest.path(), file);
    }

    /** Copies a manifest with this snapshot's id in the entries of its removals. Returns false if it cannot be copied faithfully. */
    private boolean relabel(Contents own) {
        Manifest source = own.manifest();
        Set<String> gone = removed(delta, source.content());
        return copyInParts(
                own,
                builder -> LiveFile.openWithDeleted(source, own.file(), table.formatVersion(), specOf(source))
                        .forEach(live -> {
                            if (!live.entry().isLive()
                                    && gone.contains(live.entry().identity())) {
                                builder.of(live).delete(live);
                            }
                        }));
    }

    private Manifest upload(Manifest original, AvroFile file) {
        Manifest copy =
                original.at(manifests.newLocation(table, "m"), file.stored().length());
        uploads.putShared(copy.path(), file::stored);
        return copy;
    }

    /** Takes only the files that the writer added and removed, and writes manifests for them where needed. */
    private void rewrite(ManifestContent content) {
        // One that only regroups files is worth another try, unless no rival is at fault: its parent was put right
        // here.
        boolean lostRace = rebased || sequence != sentSequence;
        if (!delta.canBeWrittenAgain()
                || (lostRace && changesNoFile() && !delta.snapshot().is(DataOperations.APPEND))) {
            throw cannotMove(delta);
        }
        for (Contents own : delta.created()) {
            long added = own.entries().stream()
                    .filter(entry -> entry.wasAddedBy(snapshotId))
                    .count();
            if (own.manifest().content() == content && added > 0) {
                if (added == own.entries().size() && !needsRewriting(own)) {
                    adopt(own);
                } else {
                    created.addAll(onlyAdded(own));
                }
            }
        }
        removeFiles(content);
    }

    private List<Manifest> onlyAdded(Contents own) {
        Manifest source = own.manifest().withFirstRowId(null);
        return copy(
                source,
                builder -> LiveFile.open(source, own.file(), table.formatVersion(), specOf(source))
                        .forEach(live -> {
                            if (live.entry().wasAddedBy(snapshotId)) {
                                add(builder, live);
                            }
                        }));
    }

    private void add(SplitBuilder builder, LiveFile live) {
        live.dropBounds(corrections.falseBounds.get(live.entry().path()));
        Long stated = live.entry().dataSequenceNumber();
        Long asSent = stated != null && stated < sentSequence ? stated : null;
        builder.of(live).add(live, corrections.dataSequenceNumber != null ? corrections.dataSequenceNumber : asSent);
    }

    /**
     * Copies a manifest in parts that have partition ranges. Returns false if it cannot be copied faithfully. Its added
     * files come first and apart, since Spark's streams count a snapshot's entries and stop at the number that it added.
     */
    private boolean copyInParts(Contents own, Consumer<SplitBuilder> removals) {
        try {
            List.of(part(own, true), part(own, false), copy(own.manifest(), removals))
                    .forEach(created::addAll);
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    private List<Manifest> part(Contents own, boolean added) {
        // The row ids that its entries inherit are given out anew, and those that they spell out stay.
        Manifest source = own.manifest().withFirstRowId(null);
        return copy(
                source,
                builder -> LiveFile.open(source, own.file(), table.formatVersion(), specOf(source))
                        .forEach(live -> {
                            if (added && live.entry().wasAddedBy(snapshotId)) {
                                add(builder, live.numberedAs(live.entry()));
                            } else if (!added && !live.entry().wasAddedBy(snapshotId)) {
                                builder.of(live).keep(live.numberedAs(live.entry()));
                            }
                        }));
    }

    private boolean lacksRanges(Contents own) {
        return own.manifest().partitions() == null
                && own.manifest().snapshotId() == snapshotId
                && SplitBuilder.givesRanges(table.metadata().spec(own.manifest().partitionSpecId()));
    }

    private List<Manifest> copy(Manifest source, Consumer<SplitBuilder> fill) {
        PartitionSpec spec = specOf(source);
        SplitBuilder builder = new SplitBuilder(
                spec,
                () -> manifests
                        .builder(table, spec, source.content(), snapshotId)
                        .correcting(corrections.sizes));
        return RebaseRules.orConflict(() -> {
                    fill.accept(builder);
                    return builder;
                })
                .build()
                .stream()
                .map(built -> {
                    if (validated != null) {
                        // The next validated commit will search it, and must not wait for storage under the lock.
                        contents.put(built.manifest().path(), built.file());
                        manifests.remember(built);
                    }
                    return built.upload(uploads);
                })
                .toList();
    }

    private void removeFiles(ManifestContent content) {
        Set<String> wanted = removed(delta, content);
        if (wanted.isEmpty()) {
            return;
        }
        List<Manifest> suspects = suspects(delta, kept.values(), content, rebased);
        KnownDirectories own = KnownDirectories.of(draft.lineage());
        List<FileStream<LiveFile>> held = RebaseRules.orConflict(() -> {
            List<AvroFile> files = validated != null
                    ? validated.open(suspects)
                    : manifests.warehouse().parallel().map(suspects, manifests::open);
            return manifests
                    .warehouse()
                    .parallel()
                    .map(
                            IntStream.range(0, suspects.size()).boxed().toList(),
                            i -> Manifests.liveFiles(
                                    table, specOf(suspects.get(i)), suspects.get(i), files.get(i), own));
        });
        Set<String> missing = new TreeSet<>(wanted);
        held.forEach(files -> liveIn(files).forEach(missing::remove));
        if (!missing.isEmpty()) {
            throw Refusal.conflict("Cannot rebase: " + missing.iterator().next() + " has been removed meanwhile");
        }
        for (int i = 0; i < suspects.size(); i++) {
            if (liveIn(held.get(i)).anyMatch(wanted::contains)) {
                kept.remove(suspects.get(i).path());
                created.addAll(without(suspects.get(i), held.get(i), wanted));
            }
        }
    }

    private static Stream<String> liveIn(FileStream<LiveFile> files) {
        return files.entries().stream().filter(FileEntry::isLive).map(FileEntry::identity);
    }

    private List<Manifest> without(Manifest source, FileStream<LiveFile> files, Set<String> gone) {
        return copy(
                source,
                builder -> files.forEach(live -> {
                    if (gone.contains(live.entry().identity())) {
                        builder.of(live).delete(live);
                    } else {
                        builder.of(live).keep(live);
                    }
                }));
    }

    /** A column that has been dropped has no type any more, and its partition values would be written as null. */
    private PartitionSpec specOf(Manifest manifest) {
        PartitionSpec spec = table.metadata().spec(manifest.partitionSpecId());
        return spec.fields().stream().allMatch(field -> spec.schema().findType(field.sourceId()) != null)
                ? spec
                : new WritersTypes(table, delta.snapshot().schemaId()).spec(spec.specId());
    }

    private boolean needsRewriting(Contents own) {
        return Iterables.any(
                own.entries(),
                entry -> entry.wasAddedBy(snapshotId)
                        && (corrections.sizes.containsKey(entry.path())
                                || corrections.falseBounds.containsKey(entry.path())
                                || corrections.dataSequenceNumber != null
                                || (sequence != sentSequence && entry.isTiedTo(sentSequence))));
    }

    private static Refusal cannotMove(Delta delta) {
        return Refusal.lostRace(
                "Cannot rebase: the manifests of snapshot " + delta.snapshot().id() + " only fit its own parent");
    }
}
