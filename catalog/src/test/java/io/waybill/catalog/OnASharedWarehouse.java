package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests on a {@link SharedWarehouse}. */
@Timeout(600)
abstract class OnASharedWarehouse {
    SharedWarehouse warehouse;

    @BeforeEach
    void open(@TempDir Path root) {
        warehouse = new SharedWarehouse(root);
    }

    @AfterEach
    void close() {
        warehouse.close();
    }

    /** An append of a new file, which can be sent again. */
    Request appendUnder(String key) {
        TestCatalog client = warehouse.client;
        return client.request(
                Operation.APPEND,
                "t",
                TestCatalog.appendOf(client.newFile(0)).toString(),
                client.caller("writer", key, null));
    }

    Request newAppend() {
        return appendUnder(warehouse.client.newKey());
    }

    static void assertLacksAFile(Reply load) {
        assertThat(load.status()).isEqualTo(422);
        assertThat(TestCatalog.text(load)).contains("without its file");
    }
}
