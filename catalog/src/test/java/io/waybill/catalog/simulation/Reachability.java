package io.waybill.catalog.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * The files that a table reaches, by Iceberg's public library alone. It uses nothing of Waybill or of the simulation, so
 * any test can hold a deleter against it. It remembers what it has read, since Iceberg never overwrites a file.
 */
public final class Reachability {
    private final FileIO io;
    private final Map<String, Set<String>> byList = new HashMap<>();
    private final Map<String, Set<String>> byManifest = new HashMap<>();

    public Reachability(FileIO io) {
        this.io = io;
    }

    /** Its metadata file if it has one, those in its log, its statistics, and all that its snapshots reach. */
    public Set<String> of(TableMetadata table) {
        Set<String> files = new HashSet<>();
        if (table.metadataFileLocation() != null) {
            files.add(table.metadataFileLocation());
        }
        table.previousFiles().forEach(entry -> files.add(entry.file()));
        table.statisticsFiles().forEach(statistics -> files.add(statistics.path()));
        table.partitionStatisticsFiles().forEach(statistics -> files.add(statistics.path()));
        table.snapshots().forEach(snapshot -> files.addAll(of(table, snapshot)));
        return files;
    }

    /** Its list, its manifests, and the data and delete files that are live in it. */
    public Set<String> of(TableMetadata table, Snapshot snapshot) {
        return byList.computeIfAbsent(snapshot.manifestListLocation(), list -> {
            Set<String> files = new HashSet<>(Set.of(list));
            snapshot.allManifests(io).forEach(manifest -> files.addAll(of(table, manifest)));
            return Set.copyOf(files);
        });
    }

    private Set<String> of(TableMetadata table, ManifestFile manifest) {
        return byManifest.computeIfAbsent(manifest.path(), path -> {
            Set<String> files = new HashSet<>(Set.of(path));
            try (ManifestReader<?> reader = manifest.content() == ManifestContent.DATA
                    ? ManifestFiles.read(manifest, io, table.specsById())
                    : ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
                reader.forEach(file -> files.add(file.location()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return files;
        });
    }
}
