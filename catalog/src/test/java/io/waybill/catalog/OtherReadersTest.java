package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.apache.iceberg.puffin.StandardBlobTypes.APACHE_DATASKETCHES_THETA_V1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.BlobMetadata;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericBlobMetadata;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers other than Iceberg's Java library need of a commit that the catalog has rebuilt or put right. */
class OtherReadersTest extends OnOneTable {
    /**
     * ClickHouse reads a file with its snapshot's schema, and fails on a column that this schema lacks. But other engines
     * read the parent's newer rows with it too, and they come first.
     */
    @ParameterizedTest
    @CsvSource({
        "drop, false, true",
        "drop, true, true",
        "drop and add, false, false",
        "rename, false, false",
        "widen, false, false",
        "widen, true, false",
        "add, false, false",
        "add, true, false"
    })
    void aRebasedAppendNamesASchemaThatDescribesItsFiles(String change, boolean byAppendEndpoint, boolean keepsOwn) {
        table.updateSchema().makeColumnOptional("part").commit();
        List<DataFile> files = Lake.files(table, 3);
        land(Prepared.append(table, files.get(0)));
        int own = table.schema().schemaId();
        Prepared slow = Prepared.append(table, files.get(2));
        UpdateSchema update = table.updateSchema();
        (switch (change) {
                    case "drop" -> update.deleteColumn("part");
                    case "drop and add" -> update.deleteColumn("part").addColumn("note", Types.StringType.get());
                    case "rename" -> update.renameColumn("part", "lot");
                    case "widen" -> update.updateColumn("part", Types.LongType.get());
                    default -> update.addColumn("note", Types.StringType.get());
                })
                .commit();
        land(Prepared.append(table, files.get(1)));

        Reply reply =
                byAppendEndpoint ? call(Operation.APPEND, appendOf(files.get(2)).put("schema-id", own)) : commit(slow);

        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
        assertHolds(table, files);
        assertThat(table.currentSnapshot().schemaId())
                .isEqualTo(keepsOwn ? own : table.schema().schemaId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"presto-sum-data-size-bytes-v1", "ColumnStatisticsObj"})
    void statisticsLandWithoutListingABlobThatPyIcebergCannotLoad(String enginesOwn) {
        long id = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        List<BlobMetadata> blobs = Stream.of(enginesOwn, APACHE_DATASKETCHES_THETA_V1)
                .<BlobMetadata>map(type -> new GenericBlobMetadata(type, id, 1, List.of(1), Map.of()))
                .toList();
        String path = Lake.write(table);

        land(Prepared.of(
                table,
                t -> t.updateStatistics()
                        .setStatistics(new GenericStatisticsFile(id, path, 1, 1, blobs))
                        .commit()));

        assertThat(table.statisticsFiles())
                .containsExactly(new GenericStatisticsFile(id, path, 1, 1, blobs.subList(1, 2)));
    }
}
