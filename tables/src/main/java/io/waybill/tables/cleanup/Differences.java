package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Longs;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestWalker;
import io.waybill.tables.manifest.Obstacle;
import io.waybill.tables.state.Root;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from storage what one snapshot reaches beyond another, its heir: the manifests that only it lists, and their live
 * files, less those of the manifests that only the heir lists. A difference has only files that its snapshot reaches, and
 * every one of those that the heir does not. So the differences of a {@link #chain} add up to exactly what its snapshots
 * reach below their lists, though only the newest is read whole.
 *
 * <p>Files are compared by {@linkplain DeletionLocks#hash the hashes of their paths}, so it is the hashes that add up.
 */
public final class Differences {
    private static final int FIRST_LINKS = 8;
    /** A batch waits for storage a few times in a row, so fewer would not keep up with a hot table. */
    private static final int MOST_LINKS = 256;
    /** About how many a batch's lists may name together. */
    private static final int MANIFESTS_AT_ONCE = 30_000;

    private final PacedStorage storage;
    private final Parallel parallel;
    private final ManifestWalker walker;
    /** The lists and manifests that were skipped since storage refuses them, which may change. */
    private final Set<String> refused = ConcurrentHashMap.newKeySet();

    private final Set<Root> readInPart = ConcurrentHashMap.newKeySet();
    private int linksAtOnce = FIRST_LINKS;

    /** @param heir null if the snapshot stands for all that it reaches */
    public record Link(Root snapshot, @Nullable Root heir) {}

    /** In the order of deletion, in which a file goes before those that name it. */
    public enum Level {
        CONTENT,
        MANIFEST,
        LIST
    }

    /** Is run by several threads, and may be shown a file twice. */
    public interface Visitor {
        void visit(Link link, Level level, String file);
    }

    private Differences(PacedStorage storage, boolean skipsUnreadable) {
        this.storage = storage;
        this.parallel = storage.warehouse().parallel();
        this.walker = storage.wideWalker(skipsUnreadable ? this::skip : Obstacle::raise);
    }

    /** For files that must stay. It throws a {@link Refusal} at a list or manifest that is missing or damaged. */
    public static Differences exact(PacedStorage storage) {
        return new Differences(storage, false);
    }

    /** For files that may go. It takes a list or manifest that is missing, damaged or refused for an empty one. */
    public static Differences ofWhatIsLeft(PacedStorage storage) {
        return new Differences(storage, true);
    }

    /**
     * Gives each snapshot a later one as its heir: its first child among them, or else the next to land. Oldest first.
     *
     * @param end the heir of the newest, whose own files the caller accounts for, or null to read the newest whole
     */
    public static List<Link> chain(Collection<Root> snapshots, @Nullable Root end) {
        Map<Long, Root> firstChildren = new HashMap<>();
        List<Link> links = new ArrayList<>();
        Root next = end;
        for (Root snapshot : snapshots.stream()
                .sorted(Comparator.comparingLong(Root::serial).reversed())
                .toList()) {
            links.add(new Link(snapshot, firstChildren.getOrDefault(snapshot.id(), next)));
            if (snapshot.parentId() != null) {
                firstChildren.put(snapshot.parentId(), snapshot);
            }
            next = snapshot;
        }
        return links.reversed();
    }

    /** Cuts links into the batches that {@link #read} takes. Each is as large as the lists of the one before allow. */
    public Iterable<List<Link>> batches(List<Link> links) {
        return () -> new AbstractIterator<>() {
            private int next;

            @Override
            protected @Nullable List<Link> computeNext() {
                int first = next;
                next = Math.min(links.size(), first + linksAtOnce);
                return first == next ? endOfData() : links.subList(first, next);
            }
        };
    }

    /** Shows the differences of a batch of links, whose lists it reads once and holds together. */
    public void read(List<Link> batch, Visitor visitor) {
        if (batch.isEmpty()) {
            return; // It would show nothing of how long lists are.
        }
        List<Root> snapshots = batch.stream()
                .flatMap(link -> Stream.concat(Stream.of(link.snapshot), Stream.ofNullable(link.heir)))
                .distinct()
                .toList();
        Map<Root, List<Manifest>> lists = new ConcurrentHashMap<>();
        parallel.forEach(snapshots, snapshot -> lists.put(snapshot, listOf(snapshot)));
        int longest = lists.values().stream().mapToInt(List::size).reduce(1, Math::max);
        linksAtOnce = Math.clamp(MANIFESTS_AT_ONCE / longest, 1, Math.min(2 * linksAtOnce, MOST_LINKS));
        parallel.forEach(
                batch,
                link -> subtract(
                        link,
                        requireNonNull(lists.get(link.snapshot)),
                        link.heir == null ? List.of() : requireNonNull(lists.get(link.heir)),
                        visitor));
    }

    Set<String> refused() {
        return refused;
    }

    /** Whether storage has refused a file that this snapshot's difference needs. */
    boolean wasRefused(Root snapshot) {
        return refused.contains(snapshot.list()) || readInPart.contains(snapshot);
    }

    List<Manifest> listOf(Root snapshot) {
        List<Manifest> list = new ArrayList<>();
        walker.read(snapshot.list(), file -> {
            ManifestListReader.forEach(file, list::add);
            // An Avro file that is cut short at the end of a block still parses.
            if (snapshot.liveFiles() > 0 && Delta.liveFiles(list) < snapshot.liveFiles()) {
                throw Refusal.badRequest(snapshot.list() + " counts fewer files than when its snapshot landed");
            }
        });
        return list;
    }

    private void subtract(Link link, List<Manifest> own, List<Manifest> heirs, Visitor visitor) {
        List<Manifest> dropped = Delta.without(own, heirs);
        if (dropped.isEmpty()) {
            return;
        }
        long[] inherited = Longs.concat(
                parallel.map(Delta.without(heirs, own), this::liveHashes).toArray(long[][]::new));
        Arrays.sort(inherited);
        parallel.forEach(dropped, manifest -> {
            visitor.visit(link, Level.MANIFEST, manifest.path());
            forEachLivePath(manifest, file -> {
                if (inherited.length == 0 || Arrays.binarySearch(inherited, DeletionLocks.hash(file)) < 0) {
                    visitor.visit(link, Level.CONTENT, file);
                }
            });
            if (refused.contains(manifest.path())) {
                readInPart.add(link.snapshot);
            }
        });
    }

    private long[] liveHashes(Manifest manifest) {
        LongStream.Builder hashes = LongStream.builder();
        forEachLivePath(manifest, file -> hashes.add(DeletionLocks.hash(file)));
        return hashes.build().toArray();
    }

    private void forEachLivePath(Manifest manifest, Consumer<String> visitor) {
        walker.read(manifest.path(), file -> FileEntry.forEachLivePath(manifest, file, visitor));
    }

    private void skip(Obstacle obstacle) {
        StorageException refusal = obstacle.refusal();
        if (refusal != null) {
            refused.add(obstacle.file());
            storage.warnOfRefusal(refusal);
        }
    }
}
