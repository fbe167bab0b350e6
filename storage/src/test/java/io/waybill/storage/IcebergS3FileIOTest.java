package io.waybill.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;

/** Shows both that io-impl works, and that the blob service speaks the AWS SDK's S3. */
class IcebergS3FileIOTest extends BlobServiceContract {
    private static final String IMPL = "org.apache.iceberg.aws.s3.S3FileIO";

    @Override
    FileIO open() {
        return openWith(Map.of("io-impl", IMPL));
    }

    @Test
    void isTheClassThatWasAskedFor() {
        assertThat(io.getClass().getName()).isEqualTo(IMPL);
    }
}
