package io.waybill.engines;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.waybill.client.WaybillCatalog;
import io.waybill.protocol.Finding;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;

/** Tests of the compaction job on real Spark, each in a namespace of its own. */
abstract class CompactionScenario {
    final String namespace = "n" + UUID.randomUUID().toString().replace("-", "");
    Site site;

    @AutoClose
    WaybillCatalog catalog;

    @BeforeEach
    void connect() throws IOException {
        site = Site.shared(Site.Backend.BLOB_SERVICE);
        catalog = WaybillCatalog.builder().build("writer", site.cluster().clientProperties());
        catalog.createNamespace(Namespace.of(namespace));
    }

    ModelledTable create(String name, int partitions, Map<String, String> properties) {
        return new ModelledTable(catalog, TableIdentifier.of(namespace, name), partitions, properties);
    }

    /** @param gate the number of the data file before which the job waits, or 0 */
    SubmittedCompaction submit(int gate, String... options) throws IOException {
        return new SubmittedCompaction(
                site, gate, ObjectArrays.concat(new String[] {"--namespace", namespace}, options, String.class));
    }

    /** Runs a job that must succeed, and returns what it printed. */
    @CanIgnoreReturnValue
    String compact(String... options) throws IOException, InterruptedException {
        try (SubmittedCompaction job = submit(0, options)) {
            return job.awaitExit(0);
        }
    }

    List<String> ranking() {
        return catalog.tablesWith(EnumSet.allOf(Finding.class), Namespace.of(namespace)).stream()
                .map(TableIdentifier::name)
                .toList();
    }
}
