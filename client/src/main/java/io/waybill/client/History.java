package io.waybill.client;

import java.io.Serializable;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.jspecify.annotations.Nullable;

/** The lists in a table's metadata that grow with its commits, as text. */
final class History {
    static final String SNAPSHOTS = "snapshots";
    static final History EMPTY = new History(new Lazy<>(Map::of));

    /** Later versions share an entry, so a snapshot is parsed once and not at every commit. */
    static final class Entry implements Serializable {
        final String json;
        private final long snapshotId;

        /** Held softly, because a snapshot keeps its manifest list once someone has read that. */
        private transient volatile @Nullable SoftReference<Snapshot> parsed;

        Entry(long snapshotId, String json) {
            this.snapshotId = snapshotId;
            this.json = json;
        }

        Snapshot snapshot() {
            SoftReference<Snapshot> known = parsed;
            Snapshot snapshot = known == null ? null : known.get();
            if (snapshot == null) {
                snapshot = SnapshotParser.fromJson(json);
                parsed = new SoftReference<>(snapshot);
            }
            return snapshot;
        }
    }

    private final Lazy<Map<String, List<Entry>>> lists;

    private History(Lazy<Map<String, List<Entry>>> lists) {
        this.lists = lists;
    }

    History with(Changes changes) {
        if (changes.isFull()) {
            return new History(new Lazy<>(changes::lists));
        }
        Map<String, List<Entry>> joined = new HashMap<>();
        changes.lists().forEach((name, added) -> {
            List<Entry> entries = new ArrayList<>(lists().getOrDefault(name, List.of()));
            entries.addAll(added);
            entries.subList(0, entries.size() - changes.size(name)).clear();
            joined.put(name, entries);
        });
        return new History(new Lazy<>(() -> joined));
    }

    Map<String, List<Entry>> lists() {
        return lists.get();
    }

    List<Entry> snapshots() {
        return lists().getOrDefault(SNAPSHOTS, List.of());
    }

    /** Searches from the newest, where refs mostly point. */
    List<Entry> snapshots(Set<Long> ids) {
        Set<Long> wanted = new HashSet<>(ids);
        List<Entry> all = snapshots();
        List<Entry> found = new ArrayList<>();
        for (int i = all.size() - 1; i >= 0 && !wanted.isEmpty(); i--) {
            if (wanted.remove(all.get(i).snapshotId)) {
                found.add(all.get(i));
            }
        }
        return found;
    }
}
