package io.waybill.tables.cleanup;

import static java.util.stream.Collectors.toSet;

import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.Differences.Level;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Visits the files of one table's snapshots. A file comes only after the files that it names. */
final class FileWalk {
    private final PacedStorage storage;
    private final BiConsumer<Level, String> visitor;
    private Set<String> lastManifests = Set.of();
    private boolean metUnreadableFile;
    private boolean metRefusal;

    FileWalk(PacedStorage storage, BiConsumer<Level, String> visitor) {
        this.storage = storage;
        this.visitor = visitor;
    }

    /** The files that a table's metadata names directly, other than manifest lists. */
    static List<String> looseFiles(TableState table) {
        return Stream.of(
                        Stream.ofNullable(table.head().file()),
                        table.list(ListKind.METADATA_LOG).stream().map(entry -> entry.field("metadata-file")),
                        Stream.of(ListKind.STATISTICS, ListKind.PARTITION_STATISTICS)
                                .flatMap(kind -> table.list(kind).stream())
                                .map(entry -> entry.field("statistics-path")))
                .flatMap(files -> files)
                .toList();
    }

    void visit(TableState table) {
        table.list(ListKind.SNAPSHOTS)
                .streamFrom(0)
                .map(SnapshotInfo::of)
                .map(SnapshotInfo::manifestList)
                .forEach(this::visitList);
    }

    /** Whether it has met a file that exists but cannot be read, such as an encrypted one. */
    boolean metUnreadableFile() {
        return metUnreadableFile;
    }

    /** Whether storage has refused to show a list or a manifest, which it may yet do. */
    boolean metRefusal() {
        return metRefusal;
    }

    void visitList(String location) {
        List<Manifest> list = new ArrayList<>();
        read(location, file -> list.addAll(ManifestListReader.read(file)));
        for (Manifest manifest : list) {
            if (!lastManifests.contains(manifest.path())) {
                read(
                        manifest.path(),
                        file -> FileEntry.forEachPath(manifest, file, path -> visitor.accept(Level.CONTENT, path)));
                visitor.accept(Level.MANIFEST, manifest.path());
            }
        }
        visitor.accept(Level.LIST, location);
        lastManifests = list.stream().map(Manifest::path).collect(toSet());
    }

    private void read(String location, Consumer<AvroFile> reader) {
        try {
            storage.read(location, reader);
        } catch (Refusal _) {
            metUnreadableFile |= !MissingFiles.isGone(location, storage.warehouse());
        } catch (StorageException e) {
            if (!e.wasRefused()) {
                throw e;
            }
            metRefusal = true;
            storage.warnOfRefusal(e);
        }
    }
}
