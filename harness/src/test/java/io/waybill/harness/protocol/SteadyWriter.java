package io.waybill.harness.protocol;

import com.fasterxml.jackson.core.type.TypeReference;
import io.waybill.catalog.Lake;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;

/**
 * A job that appends and overwrites without pause until its standard input has something to read, and then checks its
 * table. It retries nothing itself. It prints where its client came from, and then a line for each round.
 */
final class SteadyWriter {
    private SteadyWriter() {}

    static void main(String[] arguments) throws IOException {
        try (WaybillCatalog catalog = new WaybillCatalog()) {
            catalog.initialize(
                    "steady", JsonUtil.mapper().readValue(arguments[0], new TypeReference<Map<String, String>>() {}));
            Table table = catalog.createTable(TableIdentifier.of("db", "java"), Lake.SCHEMA);
            IO.println(
                    WaybillCatalog.class.getProtectionDomain().getCodeSource().getLocation());
            List<DataFile> kept = new ArrayList<>();
            while (System.in.available() == 0) {
                DataFile draft = Lake.file(table);
                table.newAppend().appendFile(draft).commit();
                kept.add(Lake.file(table));
                table.newOverwrite()
                        .validateFromSnapshot(table.currentSnapshot().snapshotId())
                        .validateNoConflictingDeletes()
                        .deleteFile(draft)
                        .addFile(kept.getLast())
                        .commit();
                IO.println(kept.size());
            }
            Lake.assertHolds(table, kept);
        }
    }
}
