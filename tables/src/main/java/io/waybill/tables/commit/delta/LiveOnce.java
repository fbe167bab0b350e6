package io.waybill.tables.commit.delta;

import static java.util.Objects.requireNonNull;

import io.waybill.protocol.FileNames;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.fileguard.Census;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Draft;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a snapshot that doubles rows: by making a file live twice, or by keeping one that it says it removes. Such files
 * are in the table, so the status is one at which no writer deletes them.
 */
public final class LiveOnce {
    /** Those of one file. */
    private static final class Entries {
        int dropped;
        int kept;
        int added;
        boolean isRemoved;
    }

    private LiveOnce() {}

    /**
     * @param before the live entries of the parent's manifests that the snapshot drops
     * @param written the entries of its new manifests
     * @param carried its other manifests, which are read only if those entries leave a doubt
     */
    public static void require(
            long snapshotId,
            List<FileEntry> before,
            List<FileEntry> written,
            List<Manifest> carried,
            Manifests manifests) {
        Map<String, Entries> files = HashMap.newHashMap(Math.max(before.size(), written.size()));
        for (FileEntry file : before) {
            files.computeIfAbsent(identityOf(file), _ -> new Entries()).dropped++;
        }
        for (FileEntry file : written) {
            Entries entries = files.computeIfAbsent(identityOf(file), _ -> new Entries());
            if (file.wasDeletedBy(snapshotId)) {
                entries.isRemoved = true;
            } else if (file.isLive() && file.wasAddedBy(snapshotId)) {
                entries.added++;
            } else if (file.isLive()) {
                entries.kept++;
            }
        }
        Set<String> unaccounted = new HashSet<>();
        files.forEach((file, entries) -> {
            if (entries.isRemoved && entries.kept > 0) {
                throw staysLive(snapshotId, file);
            }
            if (entries.kept + entries.dropped > 0 && entries.kept + entries.added > Math.max(1, entries.dropped)) {
                throw liveTwice(snapshotId, file);
            }
            if (entries.dropped == 0 && (entries.isRemoved || entries.kept > 0)) {
                unaccounted.add(file);
            }
        });
        requireNoneIn(
                carried,
                unaccounted,
                file -> requireNonNull(files.get(identityOf(file))).isRemoved
                        ? staysLive(snapshotId, file.path())
                        : liveTwice(snapshotId, file.path()),
                manifests);
    }

    /**
     * No commit here makes a file live twice, but a table may have come so from another catalog, and Iceberg's library then
     * removes only the entry that it was given. The branch's census knows such files, so other tables' manifests stay unread.
     *
     * @param parentId of the snapshot that it lands on
     */
    static void requireNoTwinKept(Delta delta, Draft draft, @Nullable Long parentId, Manifests manifests) {
        if (delta.removed().isEmpty()) {
            return;
        }
        List<Manifest> carried = Delta.without(delta.parentList(), delta.dropped()).stream()
                .filter(Manifest::hasLiveFiles)
                .toList();
        if (!carried.isEmpty()) {
            Census census = Census.of(draft.lineage(), parentId, draft.nowMillis());
            Set<String> twins = delta.removed().stream()
                    .filter(file -> census.hasTwice(draft.lineage(), file.identity()))
                    .map(LiveOnce::identityOf)
                    .collect(Collectors.toSet());
            requireNoneIn(carried, twins, file -> staysLive(delta.snapshot().id(), file.path()), manifests);
        }
    }

    private static void requireNoneIn(
            List<Manifest> list, Set<String> files, Function<FileEntry, Refusal> refusal, Manifests manifests) {
        manifests.warehouse().parallel().forEach(files.isEmpty() ? List.of() : list, manifest -> {
            List<FileEntry> found =
                    manifests.select(manifest, file -> file.isLive() && files.contains(identityOf(file)) ? file : null);
            if (!found.isEmpty()) {
                throw refusal.apply(found.getFirst());
            }
        });
    }

    /** An expiry deletes the file that a DELETED entry names, however that is spelled. */
    private static String identityOf(FileEntry file) {
        return FileNames.identity(file.identity());
    }

    private static Refusal staysLive(long snapshotId, String file) {
        return Refusal.cannotTell(
                "Snapshot %d marks %s as deleted, but keeps it live in another entry.".formatted(snapshotId, file)
                        + " If the table has it twice, rewrite its manifests into one first, or delete the file by its path");
    }

    private static Refusal liveTwice(long snapshotId, String file) {
        return Refusal.cannotTell("Snapshot %d would have %s twice".formatted(snapshotId, file));
    }
}
