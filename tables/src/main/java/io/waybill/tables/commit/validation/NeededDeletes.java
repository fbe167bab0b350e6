package io.waybill.tables.commit.validation;

import static io.waybill.tables.commit.validation.DeleteIndex.isByEquality;
import static io.waybill.tables.manifest.DecodedFile.entryOf;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/**
 * No snapshot takes deletes away from a data file that it keeps. A delete file that it removes must stay if a scan of the
 * result would apply it to a live file, unless the snapshot has deletes in its place. In doubt it stays, which changes no row.
 *
 * <p>Deletes that go together with the file that they name cost nothing to judge. For others it reads the data manifests
 * that are old enough, and whose ranges have the partition.
 *
 * @param files those that must stay
 * @param corrected carried manifests whose least sequence number was overstated, with the true one
 */
public record NeededDeletes(List<FileEntry> files, List<Manifest> corrected) {
    private static final NeededDeletes NONE = new NeededDeletes(List.of(), List.of());

    /**
     * What a snapshot leaves, and how that differs from its parent.
     *
     * @param created those of its manifests that the parent lacks
     * @param isRewrite whether it claims to change no row, so that its new delete files are made of the old ones
     */
    public record Result(
            List<Manifest> list,
            List<Contents> created,
            List<FileEntry> added,
            List<FileEntry> removed,
            boolean isRewrite) {}

    /** @param table null if the request creates it */
    public static NeededDeletes of(Result result, @Nullable Definition table, Manifests manifests) {
        return FileEntry.areData(result.removed) ? NONE : new Search(result, table, manifests).run();
    }

    private static final class Search {
        private final Result result;
        private final @Nullable Definition table;
        private final Manifests manifests;
        private final Map<String, AvroFile> own = new HashMap<>();

        /** Without files that it removes and adds again. */
        private final Set<String> output;

        /** Data files that no position delete concerns any more: they are gone, or a vector holds all their positions. */
        private final Set<String> settled = new HashSet<>();

        /** A compaction's output has the number of its start, but no delete that its input was too new for may reach it. */
        private final long newestInput;

        Search(Result result, @Nullable Definition table, Manifests manifests) {
            this.result = result;
            this.table = table;
            this.manifests = manifests;
            this.output = Delta.identities(Delta.except(result.added, Delta.identities(result.removed)));
            List<FileEntry> input = Delta.filter(result.removed, FileEntry::isData);
            this.newestInput = newestOf(input);
            result.created.forEach(it -> own.put(it.manifest().path(), it.file()));
            Delta.except(input, Delta.identities(result.added)).forEach(file -> settled.add(file.path()));
            result.added.stream()
                    .map(FileEntry::vectorTarget)
                    .filter(Objects::nonNull)
                    .forEach(settled::add);
        }

        NeededDeletes run() {
            List<FileEntry> open = Delta.filter(
                    result.removed,
                    file -> !file.isData() && (file.deletesByEquality() || !settled.contains(file.referencedFile())));
            List<Manifest> data = result.list.stream()
                    .filter(it -> it.isData() && it.hasLiveFiles())
                    .toList();
            long oldest = data.stream().mapToLong(Search::oldestIn).min().orElse(Long.MAX_VALUE);
            List<FileEntry> candidates = Delta.filter(open, file -> newestReachedBy(file) >= oldest);
            if (candidates.isEmpty()) {
                return NONE;
            }
            try {
                return table == null
                        ? new NeededDeletes(candidates, List.of())
                        : Doubt.unlessRead(() -> Reservation.apart(() -> search(candidates, data)));
            } catch (Refusal _) {
                return new NeededDeletes(candidates, List.of());
            }
        }

        private NeededDeletes search(List<FileEntry> candidates, List<Manifest> data) {
            List<DeleteFile> removed = decode(candidates).stream()
                    .filter(it -> !settled.contains(ContentFileUtil.referencedDataFileLocation(it)))
                    .toList();
            if (removed.isEmpty()) {
                return NONE;
            }
            TableMetadata metadata = definition().metadata();
            var replacements = new Replacements(
                    metadata, decode(Delta.filter(result.added, it -> !it.isData())), result.isRewrite);
            var index = new DeleteIndex(metadata, removed);
            List<Manifest> suspects = data.stream()
                    .filter(it -> removed.stream().anyMatch(deletes -> mayBeNeeded(deletes, it, replacements)))
                    .filter(index::mayReach)
                    .toList();
            if (!suspects.isEmpty()
                    && removed.stream().anyMatch(it -> !isByEquality(it) && !ContentFileUtil.isDV(it))) {
                settleFilesWithVectors();
            }
            long newest = newestOf(candidates);
            Set<String> needed = manifests
                    .warehouse()
                    .parallel()
                    .map(suspects, it -> Reservation.apart(() -> neededIn(it, newest, index, replacements)))
                    .stream()
                    .flatMap(List::stream)
                    .collect(toSet());
            return new NeededDeletes(
                    Delta.filter(candidates, file -> needed.contains(file.identity())),
                    suspects.stream()
                            .filter(it -> !needed.isEmpty() && mayOverstate(it) && !own.containsKey(it.path()))
                            .map(it -> it.measured(manifests.entries(it), it.length()))
                            .toList());
        }

        private boolean mayBeNeeded(DeleteFile deletes, Manifest data, Replacements replacements) {
            return newestReachedBy(entryOf(deletes)) >= oldestIn(data)
                    && (own.containsKey(data.path()) || !isReplacedIn(data, deletes, replacements));
        }

        /** The identities of the delete files that a manifest's files need. */
        private List<String> neededIn(Manifest data, long newest, DeleteIndex index, Replacements replacements) {
            Set<String> needed = new HashSet<>();
            DecodedFile.forEach(
                    definition(),
                    data,
                    open(data),
                    entry -> entry.isLive() && entry.effectiveSequenceNumber() <= newest,
                    (entry, file) -> {
                        boolean isOutput = output.contains(entry.identity());
                        index.reaching(file, Math.max(entry.effectiveSequenceNumber(), isOutput ? newestInput : 0))
                                .filter(it -> isByEquality(it) || !settled.contains(entry.path()))
                                // Positions that were written before a file cannot be its own.
                                .filter(it -> isOutput
                                        ? isByEquality(it) || ContentFileUtil.isFileScoped(it)
                                        : !isReplacedIn(data, it, replacements))
                                .forEach(it -> needed.add(entryOf(it).identity()));
                    });
            return List.copyOf(needed);
        }

        /** A scan passes over the position delete files of a data file that has a vector. */
        private void settleFilesWithVectors() {
            List<Manifest> deletes = result.list.stream()
                    .filter(it -> definition().formatVersion() >= 3 && !it.isData() && it.hasLiveFiles())
                    .toList();
            manifests
                    .warehouse()
                    .parallel()
                    .map(
                            deletes,
                            it -> manifests.<String>select(it, file -> file.isLive() ? file.vectorTarget() : null))
                    .forEach(settled::addAll);
        }

        private List<DeleteFile> decode(List<FileEntry> files) {
            List<DeleteFile> decoded = new ArrayList<>();
            for (List<FileEntry> group : files.stream()
                    .collect(groupingBy(file -> file.manifest().path()))
                    .values()) {
                Manifest manifest = group.getFirst().manifest();
                Set<String> wanted = Delta.identities(group);
                DecodedFile.forEach(
                        definition(), manifest, open(manifest), it -> wanted.contains(it.identity()), (_, file) -> {
                            Reservation.take(((DecodedFile<?>) file).heapBytes());
                            decoded.add((DeleteFile) file);
                        });
            }
            return decoded;
        }

        private AvroFile open(Manifest manifest) {
            AvroFile file = own.get(manifest.path());
            return file != null ? file : manifests.open(manifest);
        }

        private Definition definition() {
            return requireNonNull(table);
        }

        /** Iceberg's library drops, unread, the delete files that are older than all the data by its list. */
        private static boolean isReplacedIn(Manifest data, DeleteFile deletes, Replacements replacements) {
            return deletes.dataSequenceNumber() >= data.minSequenceNumber() && replacements.replace(deletes);
        }

        private static long newestOf(List<FileEntry> files) {
            return files.stream()
                    .mapToLong(FileEntry::effectiveSequenceNumber)
                    .max()
                    .orElse(0);
        }

        private static long newestReachedBy(FileEntry deletes) {
            return deletes.effectiveSequenceNumber() - (deletes.deletesByEquality() ? 1 : 0);
        }

        private static long oldestIn(Manifest data) {
            return mayOverstate(data) ? 0 : data.minSequenceNumber();
        }

        /** PyIceberg takes a least number of 0 for unset, and states the snapshot's own. Other catalogs let that through. */
        private static boolean mayOverstate(Manifest data) {
            return data.hasExistingFiles()
                    && data.sequenceNumber() > 0
                    && data.minSequenceNumber() == data.sequenceNumber();
        }
    }
}
