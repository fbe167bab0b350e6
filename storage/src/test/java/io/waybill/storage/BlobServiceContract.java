package io.waybill.storage;

import io.waybill.blob.BlobService;
import io.waybill.blob.Conditions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The contract, with our blob service as the storage. */
abstract class BlobServiceContract extends FileIOContract {
    static BlobService service;

    @BeforeAll
    static void startService(@TempDir Path directory) throws IOException {
        service = BlobService.start(directory, 0);
    }

    @AfterEach
    void heal() {
        service.setConditions(Conditions.HEALTHY);
    }

    @AfterAll
    static void stopService() throws IOException {
        service.close();
    }

    @Override
    String warehouse() {
        return "s3://warehouse";
    }

    FileIO openWith(Map<String, String> more) {
        Map<String, String> properties = new HashMap<>(BlobService.clientProperties(service.uri()));
        properties.putAll(more);
        return Storage.open(warehouse(), properties);
    }
}
