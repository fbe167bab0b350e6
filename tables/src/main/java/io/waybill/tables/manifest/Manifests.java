package io.waybill.tables.manifest;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Reads and builds a node's manifests, and keeps the manifest lists that the next commits will build on. */
public final class Manifests {
    private static final int BYTES_PER_LISTED_MANIFEST = 400;

    private final Warehouse warehouse;
    private final RandomGenerator random;
    // Apart, so that a busy table's old lists do not push out the heads of quiet tables.
    private final Cache<ListKey, List<Manifest>> heads;
    private final Cache<ListKey, List<Manifest>> superseded;

    /** A writer may reuse the name of a list that lost. */
    private record ListKey(String location, long sequenceNumber) {
        ListKey(SnapshotInfo snapshot) {
            this(snapshot.manifestList(), snapshot.sequenceNumber());
        }
    }

    public Manifests(Warehouse warehouse, RandomGenerator random, long cacheBytes) {
        this.warehouse = warehouse;
        this.random = random;
        this.heads = listCache(cacheBytes - cacheBytes / 16);
        this.superseded = listCache(cacheBytes / 16);
    }

    public Warehouse warehouse() {
        return warehouse;
    }

    /** The manifests of a snapshot that is in a table, or none for no snapshot. */
    public List<Manifest> of(@Nullable SnapshotInfo snapshot) {
        if (snapshot == null) {
            return List.of();
        }
        ListKey key = new ListKey(snapshot);
        List<Manifest> list = heads.getIfPresent(key);
        if (list == null) {
            list = superseded.getIfPresent(key);
        }
        if (list == null) {
            byte[] file = warehouse.readIfPresent(key.location());
            if (file == null) {
                throw Refusal.conflict(
                        "Snapshot %d has lost its manifest list %s".formatted(snapshot.id(), key.location()));
            }
            list = ManifestListReader.read(key.location(), file);
            heads.put(key, list);
        }
        return list;
    }

    /** Notes that the next commit will probably build on this snapshot, and not on its parent. */
    public void advance(@Nullable SnapshotInfo parent, SnapshotInfo snapshot, List<Manifest> list) {
        heads.put(new ListKey(snapshot), list);
        List<Manifest> old = parent == null ? null : heads.asMap().remove(new ListKey(parent));
        if (parent != null && old != null) {
            superseded.put(new ListKey(parent), old);
        }
    }

    public List<FileEntry> entries(Manifest manifest) {
        return FileEntry.readAll(manifest, warehouse.read(manifest.path()));
    }

    /** The entries of those of the manifests that exist and can be read. */
    public List<FileEntry> readableEntries(List<Manifest> list) {
        return warehouse.parallel().map(list, manifest -> Refusal.orNone(() -> entries(manifest))).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** The live files of a data manifest. */
    public List<LiveFile> liveFiles(Definition table, Manifest manifest) {
        PartitionSpec spec = table.metadata().spec(manifest.partitionSpecId());
        return LiveFile.readAll(
                manifest, warehouse.read(manifest.path()), ManifestFormat.of(table.formatVersion(), spec));
    }

    /** The files in a manifest that a writer prepared for an append. */
    public List<DataFile> addedFiles(Definition table, String location) {
        byte[] bytes = warehouse.read(location);
        Map<String, String> header = AvroFile.metadata(location, bytes);
        int specId = Refusal.ifInvalid(() -> Integer.parseInt(header.getOrDefault("partition-spec-id", "0")));
        Manifest manifest = Manifest.unlisted(location, bytes.length, specId);
        boolean onlyAdds =
                FileEntry.readAll(manifest, bytes).stream().allMatch(entry -> entry.wasAddedBy(entry.snapshotId()));
        if (!onlyAdds
                || !header.getOrDefault("content", "data").equals("data")
                || table.metadata().spec(specId) == null) {
            throw Refusal.badRequest(
                    location + " must hold only added data files, in one of the table's partition specs");
        }
        return readAll(
                bytes, io -> ManifestFiles.read(manifest, io, table.metadata().specsById()));
    }

    /** The live files of a delete manifest. */
    public List<DeleteFile> deleteFiles(Definition table, Manifest manifest) {
        byte[] bytes = warehouse.read(manifest.path());
        return readAll(
                bytes,
                io -> ManifestFiles.readDeleteManifest(
                        manifest, io, table.metadata().specsById()));
    }

    /** Starts a data manifest under a new name. */
    public ManifestBuilder builder(Definition table, int specId, long snapshotId) {
        return new ManifestBuilder(newLocation(table, "m"), table, specId, snapshotId);
    }

    /** A name that no other attempt or node will choose, and that shows the catalog wrote the file. */
    public String newLocation(Definition table, String kind) {
        HexFormat hex = HexFormat.of();
        return table.metadataDirectory() + "/wb-" + kind + "-" + hex.toHexDigits(random.nextLong())
                + hex.toHexDigits((int) random.nextLong()) + ".avro";
    }

    public static boolean isCatalogs(String location) {
        return location.startsWith("/wb-", location.lastIndexOf('/'));
    }

    private static <F extends ContentFile<F>> List<F> readAll(byte[] bytes, Function<FileIO, ManifestReader<F>> open) {
        return Refusal.ifInvalid(() -> {
            try (ManifestReader<F> reader = open.apply(new FetchedFile(bytes))) {
                return ImmutableList.copyOf(reader);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static Cache<ListKey, List<Manifest>> listCache(long bytes) {
        return CacheBuilder.newBuilder()
                .maximumWeight(bytes)
                .weigher((ListKey _, List<Manifest> list) -> (list.size() + 1) * BYTES_PER_LISTED_MANIFEST)
                .build();
    }
}
