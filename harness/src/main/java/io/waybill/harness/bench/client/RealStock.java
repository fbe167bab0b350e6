package io.waybill.harness.bench.client;

import io.waybill.harness.bench.client.Client.Need;
import io.waybill.harness.bench.workload.Layout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTUtil;

/** Iceberg's own REST catalog, HTTP client, S3 client and thread pools.  */
final class RealStock implements Client {
    private final Layout layout;
    private final RESTCatalog catalog;
    private final boolean unaided;

    /**
     * @param unaided whether its retries are its own, and not the workload's
     * @param wrap is given the HTTP client, and what a restart does
     */
    RealStock(
            Layout layout,
            Map<String, String> properties,
            boolean unaided,
            BiFunction<RESTClient, Runnable, RESTClient> wrap) {
        this.unaided = unaided;
        this.layout = layout;
        this.catalog = new RESTCatalog(config -> {
            HTTPClient http = HTTPClient.builder(config)
                    .uri(config.get("uri"))
                    .withHeaders(RESTUtil.configHeaders(config))
                    .build();
            return wrap.apply(http, this::forgetTables);
        });
        catalog.initialize("bench", properties);
    }

    @Override
    public long load(int table) {
        return lastSequence(loadTable(table));
    }

    @Override
    public Table open(Witness witness, Need need) {
        BaseTable table = witness.load(() -> loadTable(witness.table()), RealStock::lastSequence);
        WitnessedTable witnessed =
                new WitnessedTable(table.operations(), witness, () -> lastSequence(table), false, !unaided);

        return new BaseTable(witnessed, table.name(), table.reporter());
    }

    @Override
    public void appendAll(List<NewFiles> files) {
        catalog.commitTransaction(files.stream()
                .map(it -> stage(layout.name(it.witness().table()), open(it.witness(), Need.RECENT), it))
                .toList());
    }

    @Override
    public boolean hasOwnBudget() {
        return unaided;
    }

    private BaseTable loadTable(int number) {
        BaseTable table = (BaseTable) catalog.loadTable(layout.name(number));
        Attempts.current()
                .loaded(() ->
                        NamedFiles.of(table.operations().current().metadataFileLocation(), table.currentSnapshot()));
        return table;
    }

    private static long lastSequence(BaseTable table) {
        return table.operations().current().lastSequenceNumber();
    }

    private void forgetTables() {
        for (int table = 0; table < layout.size(); table++) {
            catalog.invalidateTable(layout.name(table));
        }
    }

    @Override
    public void close() {
        try {
            catalog.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
