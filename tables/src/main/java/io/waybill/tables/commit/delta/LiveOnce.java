package io.waybill.tables.commit.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.waybill.protocol.FileNames;
import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Refuses a snapshot that doubles rows: by making a file live twice, or by keeping one that it says it removes. Such files
 * are in the table, so the status is one at which no writer deletes them.
 */
public final class LiveOnce {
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
        Multiset<String> dropped = HashMultiset.create();
        before.forEach(file -> dropped.add(identityOf(file)));
        Multiset<String> kept = HashMultiset.create();
        Multiset<String> added = HashMultiset.create();
        Set<String> removed = new HashSet<>();
        for (FileEntry file : written) {
            if (file.wasDeletedBy(snapshotId)) {
                removed.add(identityOf(file));
            } else if (file.isLive()) {
                (file.wasAddedBy(snapshotId) ? added : kept).add(identityOf(file));
            }
        }
        for (String file : kept.elementSet()) {
            if (removed.contains(file) && kept.count(file) >= dropped.count(file)) {
                throw staysLive(snapshotId, file);
            }
        }
        for (String file : Sets.union(kept.elementSet(), dropped.elementSet())) {
            if (kept.count(file) + added.count(file) > Math.max(1, dropped.count(file))) {
                throw liveTwice(snapshotId, file);
            }
        }
        Set<String> unaccounted = Sets.difference(Sets.union(removed, kept.elementSet()), dropped.elementSet())
                .immutableCopy();
        if (!unaccounted.isEmpty()) {
            manifests.warehouse().parallel().forEach(carried, manifest -> {
                for (FileEntry file : manifests.entries(manifest)) {
                    if (file.isLive() && unaccounted.contains(identityOf(file))) {
                        throw removed.contains(identityOf(file))
                                ? staysLive(snapshotId, file.path())
                                : liveTwice(snapshotId, file.path());
                    }
                }
            });
        }
    }

    /** An expiry deletes the file that a DELETED entry names, however that is spelled. */
    private static String identityOf(FileEntry file) {
        return FileNames.identity(file.identity());
    }

    private static Refusal staysLive(long snapshotId, String file) {
        return Refusal.cannotTell(
                "Snapshot %d marks %s as deleted, but keeps it live in another entry".formatted(snapshotId, file));
    }

    private static Refusal liveTwice(long snapshotId, String file) {
        return Refusal.cannotTell("Snapshot %d would have %s twice".formatted(snapshotId, file));
    }
}
