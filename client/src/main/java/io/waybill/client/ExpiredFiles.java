package io.waybill.client;

import static java.util.Objects.requireNonNullElse;

import io.waybill.protocol.FileNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsBulkOperations;
import org.apache.iceberg.util.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An expiry's clean-up. Iceberg only proposes the files: in a transaction it chooses them before the commit, from lists
 * that the catalog may rebuild, and it takes a Puffin file to be free once one of its vectors is. A file is deleted
 * after the commit, and only if the table as the catalog then has it does not reach it.
 */
final class ExpiredFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiredFiles.class);

    /** By identity, since the table may reach a file under another name than Iceberg proposes. */
    private final Map<String, String> proposed = new ConcurrentHashMap<>();

    private @Nullable Consumer<String> deleteFunction;
    private @Nullable ExecutorService deleteExecutor;

    /** The same expiry, which deletes nothing. */
    @SuppressWarnings("unchecked")
    ExpireSnapshots takeOver(ExpireSnapshots expiry) {
        expiry.deleteWith(file -> proposed.put(FileNames.identity(file), file));
        return Intercepted.of(ExpireSnapshots.class, expiry, (method, arguments, proceed) -> {
            switch (method) {
                case "deleteWith" -> deleteFunction = (Consumer<String>) arguments[0];
                case "executeDeleteWith" -> deleteExecutor = (ExecutorService) arguments[0];
                default -> {
                    return proceed.get();
                }
            }
            return expiry;
        });
    }

    /** Once the expiry has landed. Nothing may hide that, so in any trouble the files are left to orphan-file clean-up. */
    void delete(RemoteTable table) {
        try {
            if (!proposed.isEmpty()) {
                spareReachable(table.load(Detail.HISTORY).metadata(), table.io);
                deleteRest(table.io);
            }
        } catch (RuntimeException e) {
            LOG.warn("The expiry has landed, but its files could not all be deleted", e);
        }
    }

    private void spareReachable(TableMetadata table, FileIO io) {
        table.statisticsFiles().forEach(file -> spare(file.path()));
        table.partitionStatisticsFiles().forEach(file -> spare(file.path()));
        Map<String, ManifestFile> manifests = new ConcurrentHashMap<>();
        forEach(table.snapshots(), snapshot -> {
            if (snapshot.manifestListLocation() != null) {
                spare(snapshot.manifestListLocation());
            }
            manifestsOf(snapshot, io).forEach(manifest -> manifests.putIfAbsent(manifest.path(), manifest));
        });
        manifests.keySet().forEach(this::spare);
        forEach(new ArrayList<>(manifests.values()), manifest -> {
            try (ManifestReader<?> live = manifest.content() == ManifestContent.DATA
                    ? ManifestFiles.read(manifest, io, table.specsById())
                    : ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
                for (ContentFile<?> file : live.select(List.of("file_path"))) {
                    spare(file.location());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void spare(String file) {
        proposed.remove(FileNames.identity(file));
    }

    /** From a copy, since a snapshot keeps its list in memory. */
    private static List<ManifestFile> manifestsOf(Snapshot snapshot, FileIO io) {
        return SnapshotParser.fromJson(SnapshotParser.toJson(snapshot)).allManifests(io);
    }

    private void deleteRest(FileIO io) {
        if (deleteFunction == null && io instanceof SupportsBulkOperations bulk) {
            bulk.deleteFiles(proposed.values());
            return;
        }
        Consumer<String> delete = requireNonNullElse(deleteFunction, io::deleteFile);
        // An application's function is called from one thread, unless it has given an executor.
        Tasks.foreach(proposed.values())
                .executeWith(deleteExecutor)
                .suppressFailureWhenFinished()
                .onFailure((file, e) -> LOG.warn("Cannot delete {}", file, e))
                .run(delete::accept);
    }

    private static <T> void forEach(List<T> items, Consumer<T> work) {
        Tasks.foreach(items)
                .stopOnFailure()
                .throwFailureWhenFinished()
                .executeWith(JoiningExecutor.INSTANCE)
                .run(work::accept);
    }
}
