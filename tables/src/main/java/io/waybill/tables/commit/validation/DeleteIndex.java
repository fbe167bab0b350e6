package io.waybill.tables.commit.validation;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.waybill.tables.manifest.Manifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.ManifestFileUtil;
import org.apache.iceberg.util.PartitionMap;
import org.apache.iceberg.util.PartitionSet;

/** Some delete files, and which of them a scan applies to a data file. Threads may share one. */
final class DeleteIndex {
    private final TableMetadata table;
    private final ListMultimap<String, DeleteFile> byTarget = ArrayListMultimap.create();
    private final PartitionMap<List<DeleteFile>> byPartition;
    private final List<DeleteFile> global = new ArrayList<>();
    private final PartitionSet partitions;

    DeleteIndex(TableMetadata table, Collection<DeleteFile> files) {
        this.table = table;
        this.byPartition = PartitionMap.create(table.specsById());
        this.partitions = PartitionSet.create(table.specsById());
        for (DeleteFile file : files) {
            String target = ContentFileUtil.referencedDataFileLocation(file);
            if (target != null) {
                byTarget.put(target, file);
            } else if (isGlobal(table, file)) {
                global.add(file);
            } else {
                byPartition
                        .computeIfAbsent(file.specId(), file.partition(), ArrayList::new)
                        .add(file);
            }
            partitions.add(file.specId(), file.partition());
        }
    }

    static boolean isGlobal(TableMetadata table, DeleteFile file) {
        return isByEquality(file) && table.spec(file.specId()).isUnpartitioned();
    }

    static boolean isByEquality(DeleteFile file) {
        return file.content() == FileContent.EQUALITY_DELETES;
    }

    /** By the spec and the partition ranges that its list gives. */
    boolean mayReach(Manifest data) {
        int spec = data.partitionSpecId();
        return !global.isEmpty()
                || (partitions.stream().anyMatch(it -> it.first() == spec)
                        && (!FileFilter.isComparable(table.spec(spec))
                                || ManifestFileUtil.canContainAny(data, partitions, table.specsById())));
    }

    /** @param sequenceNumber that of the file's rows */
    Stream<DeleteFile> reaching(ContentFile<?> data, long sequenceNumber) {
        List<DeleteFile> neighbours = requireNonNullElse(byPartition.get(data.specId(), data.partition()), List.of());
        return Stream.of(byTarget.get(data.location()), neighbours, global)
                .flatMap(List::stream)
                .filter(it -> isByEquality(it)
                        ? it.dataSequenceNumber() > sequenceNumber && DeleteTargets.mayShareKey(table, data, it)
                        : it.dataSequenceNumber() >= sequenceNumber);
    }
}
