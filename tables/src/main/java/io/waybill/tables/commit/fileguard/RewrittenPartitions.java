package io.waybill.tables.commit.fileguard;

import io.waybill.tables.manifest.FileEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells {@link FileGuard} which of a rewrite's new files can hold the rows of which old one. */
public final class RewrittenPartitions {
    private RewrittenPartitions() {}

    /** A hash of each file's partition, or nothing if rows may have moved between them, as when one gains rows. */
    public static Map<String, Integer> of(List<FileEntry> added, List<FileEntry> removed) {
        if (removed.isEmpty()) {
            return Map.of();
        }
        Map<Integer, Long> gained = new HashMap<>();
        added.forEach(file -> gained.merge(file.partitionHash(), rowsIn(file), Long::sum));
        removed.forEach(file -> gained.merge(file.partitionHash(), -rowsIn(file), Long::sum));
        return gained.values().stream().anyMatch(rows -> rows > 0)
                ? Map.of()
                : Stream.concat(added.stream(), removed.stream())
                        .collect(Collectors.toMap(FileEntry::identity, FileEntry::partitionHash, (a, _) -> a));
    }

    private static long rowsIn(FileEntry file) {
        return file.isData() ? file.recordCount() : 0;
    }
}
