package io.waybill.client.compaction;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.compaction.Footer.Column;
import io.waybill.client.compaction.Footer.Statistics;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Each old file has ten rows of one column of times. */
class AuditTest {
    private static final Schema SCHEMA = new Schema(optional(1, "at", Types.TimestampType.withZone()));
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();

    private final Audit audit = new Audit(SCHEMA);
    private final List<DataFile> replaced = new ArrayList<>();

    @Test
    void aCopyMustHaveTheRowsCountsAndBoundsOfItsFiles() {
        expect(stated(7, "100", "200"));
        expect(stated(10, "150", "300"));
        expect(new Statistics(0L, null, null));

        assertThatCode(() -> check(30, stated(17, "100", "300.001"))).doesNotThrowAnyException();
        assertThatThrownBy(() -> check(29, stated(17, "100", "300"))).hasMessageContaining("29 rows");
        assertThatThrownBy(() -> check(30, stated(10, "100", "300"))).hasMessageContaining("10 values of at");
        assertThatThrownBy(() -> check(30, stated(17, "0.1", "300"))).hasMessageContaining("outside the bounds");
        assertThatThrownBy(() -> check(30, stated(17, "100", "301"))).hasMessageContaining("outside the bounds");
    }

    @Test
    void deletesMayOnlyTakeAway() {
        expect(
                stated(7, "100", "200"),
                FileMetadata.deleteFileBuilder(SPEC)
                        .ofPositionDeletes()
                        .withPath("deletes.parquet")
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build());

        assertThatCode(() -> check(9, stated(6, "120", "200"))).doesNotThrowAnyException();
        assertThatCode(() -> audit.check(replaced, Map.of())).doesNotThrowAnyException();
        assertThatThrownBy(() -> check(9, stated(8, "120", "200"))).hasMessageContaining("8 values");
    }

    @Test
    void whatOneWriterHasNotStatedIsNotCompared() {
        expect(stated(7, "100", "200"));
        expect(Statistics.UNKNOWN);

        assertThatCode(() -> check(20, stated(12, "1", "900"))).doesNotThrowAnyException();
    }

    private void expect(Statistics column, DeleteFile... deletes) {
        DataFile file = file(replaced.size() + ".parquet", 10);
        replaced.add(file);
        audit.expect(
                new BaseFileScanTask(
                        file,
                        deletes,
                        SchemaParser.toJson(SCHEMA),
                        PartitionSpecParser.toJson(SPEC),
                        ResidualEvaluator.unpartitioned(Expressions.alwaysTrue())),
                Map.of(1, column));
    }

    private void check(long rows, Statistics column) {
        Footer footer = new Footer(List.of(Column.leaf("at", 1, "a time", type -> true, column)), rows, 0);
        audit.check(replaced, Map.of(file("copy.parquet", rows), footer));
    }

    private static Statistics stated(long values, String least, String greatest) {
        return new Statistics(values, new BigDecimal(least), new BigDecimal(greatest));
    }

    private static DataFile file(String path, long rows) {
        return DataFiles.builder(SPEC)
                .withPath(path)
                .withFileSizeInBytes(1)
                .withRecordCount(rows)
                .build();
    }
}
