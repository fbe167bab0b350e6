package io.waybill.tables.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AreaTest {
    @ParameterizedTest
    @CsvSource({
        "s3://b/t/data/f.parquet, s3://b/t/data/",
        "s3a://b/t/data/day=1/hour=2/f=1.puffin#4, s3://b/t/data/",
        "s3://b/t/data/day=1/, s3://b/t/data/",
        "s3://b/files/0101/0110/1001/10110010/db/t/day=1/f.parquet, s3://b/files/",
        "s3://b/env=prod/t/metadata/m.avro, s3://b/env=prod/t/metadata/",
        "file:///lake//t/a=1//f, /lake/t/",
        "/a=1/f, /",
        "a=1/f, ''",
        "f, ''"
    })
    void aPathsAreaIsItsDirectoryWithoutTheLayout(String path, String area) {
        assertThat(Area.hashOf(path)).isEqualTo(DeletionLocks.hash(area));
    }
}
