package io.waybill.tables.commit.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.waybill.tables.commit.AppendOnly;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a snapshot adds only data files, and keeps each of its parent's files just as it was. A stock append may
 * merge manifests, and an entry with another partition or other bounds would hide rows as well as a deletion does.
 */
final class KeptFiles {
    private KeptFiles() {}

    static void require(Delta delta, Definition table, Manifests manifests) {
        long snapshotId = delta.snapshot().id();
        // Each delete file that it had must stay, so any other would raise the count.
        if (deleteFilesIn(delta.list()) > deleteFilesIn(delta.parentList())) {
            throw AppendOnly.refusal("adds a delete file");
        }
        // The catalog puts the numbers right only in a snapshot that it can write again.
        if (delta.staleFiles() && !delta.exact()) {
            throw AppendOnly.refusal("renumbers the table's files");
        }

        List<Manifest> replaced =
                delta.dropped().stream().filter(Manifest::hasLiveFiles).toList();
        Multiset<HashCode> kept = HashMultiset.create();
        for (SentFiles.Contents own : delta.created()) {
            for (FileEntry entry : own.entries()) {
                // An expiry deletes the file that such an entry names, even if another manifest keeps it.
                if (!entry.isLive()) {
                    throw AppendOnly.refusal("removes " + entry.path());
                }
            }
            if (!replaced.isEmpty()) {
                DecodedFile.forEach(
                        table,
                        own.manifest(),
                        own.file(),
                        entry -> !entry.wasAddedBy(snapshotId),
                        (entry, file) -> kept.add(digest(entry, file)));
            }
        }
        for (Manifest dropped : replaced) {
            DecodedFile.forEach(table, dropped, manifests.open(dropped), FileEntry::isLive, (entry, file) -> {
                if (!kept.remove(digest(entry, file))) {
                    throw AppendOnly.refusal("removes or redescribes " + entry.path());
                }
            });
        }
        // The catalog relabels only the manifests that it can copy.
        if (!delta.mislabelled().isEmpty()) {
            throw AppendOnly.refusal("marks a file that it keeps as added");
        }
    }

    private static long deleteFilesIn(List<Manifest> list) {
        return Delta.liveFiles(list.stream().filter(it -> !it.isData()).toList());
    }

    /** Covers all by which a reader finds a file, skips it or applies it. */
    private static HashCode digest(FileEntry entry, ContentFile<?> file) {
        Hasher hasher = Hashing.sha256().newHasher();
        put(
                hasher,
                Arrays.asList(
                        entry.identity(),
                        entry.referencedFile(),
                        entry.contentSizeInBytes(),
                        file.content(),
                        file.format(),
                        file.specId(),
                        file.partition(),
                        file.recordCount(),
                        file.fileSizeInBytes(),
                        file.valueCounts(),
                        file.nullValueCounts(),
                        file.nanValueCounts(),
                        file.lowerBounds(),
                        file.upperBounds(),
                        file.splitOffsets(),
                        file.equalityFieldIds(),
                        file.keyMetadata(),
                        entry.sortOrderId()));
        return hasher.hash();
    }

    /** Libraries differ in whether they write an empty collection or none, so the two are alike here. */
    private static void put(Hasher hasher, @Nullable Object value) {
        switch (value) {
            case null -> hasher.putInt(0);
            case List<?> list -> {
                hasher.putInt(list.size());
                list.forEach(item -> put(hasher, item));
            }
            case Map<?, ?> map ->
                put(
                        hasher,
                        new TreeMap<>(map)
                                .entrySet().stream()
                                        .map(it -> Arrays.asList(it.getKey(), it.getValue()))
                                        .toList());
            case StructLike struct ->
                put(
                        hasher,
                        IntStream.range(0, struct.size())
                                .mapToObj(i -> struct.get(i, Object.class))
                                .toList());
            case byte[] bytes -> put(hasher, ByteBuffer.wrap(bytes));
            case ByteBuffer bytes -> hasher.putInt(~bytes.remaining()).putBytes(bytes.duplicate());
            default -> hasher.putInt(~value.toString().length()).putUnencodedChars(value.toString());
        }
    }
}
