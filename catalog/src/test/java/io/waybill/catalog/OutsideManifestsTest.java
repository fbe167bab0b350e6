package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No guard can see the files of a manifest that lies outside the warehouse. */
class OutsideManifestsTest extends OnOneTable {
    private final String outside = catalog.warehouse + "-old";
    private final DataFile live = Lake.file(table);

    @BeforeEach
    void leaveAManifestOut() throws IOException {
        widenTheWarehouse();
        ManifestWriter<DataFile> staged =
                ManifestFiles.write(2, table.spec(), catalog.io.newOutputFile(outside + "/staged.avro"), null);
        try (staged) {
            staged.add(live);
        }
        table.newFastAppend().appendManifest(staged.toManifestFile()).commit();
        catalog.advance(Duration.ofHours(50));
        catalog.failOver();
    }

    @Test
    void aRegisterIsRefused() {
        String file = catalog.load(NAME.name()).metadataFileLocation();

        Reply reply =
                call(Operation.REGISTER_TABLE, "{\"name\": \"copy\", \"metadata-location\": \"%s\"}".formatted(file));

        assertThat(reply.status()).as(text(reply)).isEqualTo(400);
        assertThat(text(reply)).contains(outside, "is outside the warehouse");
    }

    @Test
    void aTableWithAnOutsideManifestTakesNoFileUntilItsLocationIsAdded() {
        Reply reply = call(Operation.APPEND, appendOf(live));

        assertThat(reply.status()).as(text(reply)).isEqualTo(503);
        assertThat(text(reply)).contains(outside, "warehouse setting");
        widenTheWarehouse();
        assertThat(call(Operation.APPEND, appendOf(live)).status()).isEqualTo(422);
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
    }

    @Test
    void aTableWhoseListIsOutsideTakesNoFile() {
        widenTheWarehouse();
        catalog.create("other", Map.of("write.metadata.path", outside + "/metadata"));
        DataFile file = catalog.newFile(0);
        catalog.send(Operation.APPEND, "other", TestCatalog.appendOf(file).toString());
        TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "other", """
                {"requirements": [], "updates": [{"action": "remove-properties", "removals": ["write.metadata.path"]}]}
                """));
        catalog.advance(Duration.ofHours(50));
        catalog.failOver();

        Reply reply = catalog.send(
                Operation.APPEND, "other", TestCatalog.appendOf(file).toString());

        assertThat(reply.status()).as(text(reply)).isEqualTo(503);
    }

    @Test
    void aCallerWithoutAGrantIsNotToldWhereItIs() {
        Caller denied = catalog.caller("eve", catalog.newKey(), null).deny("No grant");

        Reply reply = catalog.owner.handle(
                catalog.request(Operation.APPEND, NAME.name(), appendOf(live).toString(), denied));

        assertThat(reply.status()).isEqualTo(422);
        assertThat(text(reply)).doesNotContain(outside);
    }

    @Test
    void aCensusThatCannotBeRenewedHoldsUpNoOtherUpkeep() {
        widenTheWarehouse();
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
        List<String> others = IntStream.range(0, 100).mapToObj(it -> "t" + it).toList();
        for (String name : others) {
            catalog.create(name, Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1"));
            catalog.append(name);
            catalog.append(name);
        }
        catalog.advance(Duration.ofMinutes(22 * 60 + 10));
        catalog.failOver();

        catalog.owner.sweep(_ -> true);

        assertThat(others).allMatch(name -> catalog.load(name).snapshots().size() == 1);
    }

    private void widenTheWarehouse() {
        Settings wide = new Settings(List.of(catalog.warehouse, outside), true, 64 << 20, 1000);
        catalog.owner = new Catalog(
                catalog.ledger, catalog.io, wide, Platform.system(), request -> catalog.owner.handle(request));
    }
}
