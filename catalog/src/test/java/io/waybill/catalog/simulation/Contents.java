package io.waybill.catalog.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;

/** What is in the data and delete files, each of which is one byte in storage, and a scan of them by Iceberg's spec. */
final class Contents {
    private record Deletes(Predicate<String> inFile, Predicate<Row> row) {}

    private final Lake lake;
    private final Map<String, List<Row>> rows = new HashMap<>();
    private final Map<String, Deletes> deletes = new HashMap<>();
    private int serial;

    Contents(Lake lake) {
        this.lake = lake;
    }

    Row newRow() {
        serial++;
        return new Row(serial, serial);
    }

    DataFile write(Version table, List<Row> content) {
        String location = store(table);
        rows.put(location, content);
        return describe(location);
    }

    DataFile describe(String location) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(location)
                .withRecordCount(rowsIn(location).size())
                .withFileSizeInBytes(1)
                .build();
    }

    /** @param showsItsFile whether its manifest entry says which data file it concerns */
    DeleteFile writePositionDelete(Version table, String dataFile, Row row, boolean showsItsFile) {
        FileMetadata.Builder file = deleteFile(table, new Deletes(dataFile::equals, row::equals));
        return (showsItsFile ? file.withReferencedDataFile(dataFile) : file)
                .ofPositionDeletes()
                .build();
    }

    DeleteFile writeEqualityDelete(Version table, int key) {
        return deleteFile(table, new Deletes(_ -> true, row -> row.key() == key))
                .ofEqualityDeletes(1)
                .build();
    }

    /** All the rows in a data file, deleted or not. */
    List<Row> rowsIn(String dataFile) {
        return rows.get(dataFile);
    }

    List<Row> scan(Snapshot snapshot) {
        return scan(lake.liveFiles(snapshot));
    }

    /** A position delete applies to data as old as itself, and an equality delete only to older data. */
    List<Row> scan(List<ContentFile<?>> files) {
        List<ContentFile<?>> deleteFiles = files.stream()
                .filter(file -> file.content() != FileContent.DATA)
                .toList();
        return files.stream()
                .filter(file -> file.content() == FileContent.DATA)
                .flatMap(data -> rowsIn(data.location()).stream()
                        .filter(row -> deleteFiles.stream().noneMatch(file -> removes(file, data, row))))
                .toList();
    }

    private boolean removes(ContentFile<?> deleteFile, ContentFile<?> data, Row row) {
        long lead = deleteFile.dataSequenceNumber() - data.dataSequenceNumber();
        Deletes content = deletes.get(deleteFile.location());
        return lead >= (deleteFile.content() == FileContent.EQUALITY_DELETES ? 1 : 0)
                && content.inFile.test(data.location())
                && content.row.test(row);
    }

    private FileMetadata.Builder deleteFile(Version table, Deletes content) {
        String location = store(table);
        deletes.put(location, content);
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .withPath(location)
                .withRecordCount(1)
                .withFileSizeInBytes(1);
    }

    private String store(Version table) {
        String location = lake.newLocation(table, "data", ".parquet");
        lake.put(location, new byte[1]);
        return location;
    }
}
