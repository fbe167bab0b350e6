package org.apache.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.encryption.PlaintextEncryptionManager;
import org.apache.iceberg.io.FileIO;

/** Iceberg's own readers and writers, some of them package-private, for unpartitioned tables of format version 2. */
public final class StockFiles {
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();
    private static final Map<Integer, PartitionSpec> SPECS = Map.of(0, SPEC);

    private final FileIO io;

    public StockFiles(FileIO io) {
        this.io = io;
    }

    public List<ManifestFile> readList(String location) {
        return ManifestLists.read(io.newInputFile(location));
    }

    public void writeList(
            String location, long snapshotId, Long parentId, long sequence, List<ManifestFile> manifests) {
        try (ManifestListWriter writer = ManifestLists.write(
                2,
                io.newOutputFile(location),
                PlaintextEncryptionManager.instance(),
                snapshotId,
                parentId,
                sequence,
                null)) {
            writer.addAll(manifests);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The live files of a data or delete manifest, with their sequence numbers. */
    public List<ContentFile<?>> liveFiles(ManifestFile manifest) {
        return entries(ManifestFiles.open(manifest, io, SPECS)).stream()
                .<ContentFile<?>>map(ManifestEntry::file)
                .toList();
    }

    /** Writes a manifest that adds some files, and carries over those of other manifests, with some marked deleted. */
    public ManifestFile writeManifest(
            String location, long snapshotId, List<DataFile> added, List<ManifestFile> sources, Set<String> removed) {
        return writeManifest(location, snapshotId, added, null, sources, removed);
    }

    /** @param dataSequence that of the added files, or null if they inherit their snapshot's */
    public ManifestFile writeManifest(
            String location,
            long snapshotId,
            List<DataFile> added,
            Long dataSequence,
            List<ManifestFile> sources,
            Set<String> removed) {
        return write(
                ManifestFiles.write(2, SPEC, io.newOutputFile(location), snapshotId),
                source -> ManifestFiles.read(source, io, SPECS),
                added,
                dataSequence,
                sources,
                removed);
    }

    public ManifestFile writeDeleteManifest(
            String location, long snapshotId, List<DeleteFile> added, List<ManifestFile> sources, Set<String> removed) {
        return write(
                ManifestFiles.writeDeleteManifest(2, SPEC, io.newOutputFile(location), snapshotId),
                source -> ManifestFiles.readDeleteManifest(source, io, SPECS),
                added,
                null,
                sources,
                removed);
    }

    private <F extends ContentFile<F>> ManifestFile write(
            ManifestWriter<F> writer,
            Function<ManifestFile, ManifestReader<F>> open,
            List<F> added,
            Long dataSequence,
            List<ManifestFile> sources,
            Set<String> removed) {
        try (writer) {
            added.forEach(dataSequence == null ? writer::add : file -> writer.add(file, dataSequence));
            for (ManifestFile source : sources) {
                for (ManifestEntry<F> entry : entries(open.apply(source))) {
                    if (removed.contains(entry.file().location())) {
                        writer.delete(entry);
                    } else {
                        writer.existing(entry);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toManifestFile();
    }

    private static <F extends ContentFile<F>> List<ManifestEntry<F>> entries(ManifestReader<F> reader) {
        List<ManifestEntry<F>> entries = new ArrayList<>();
        try (reader) {
            reader.liveEntries().forEach(entry -> entries.add(entry.copy()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return entries;
    }
}
