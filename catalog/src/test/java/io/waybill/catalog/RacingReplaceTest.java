package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.SCHEMA;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.junit.jupiter.api.Test;

/** REPLACE TABLE asserts only the last assigned field ids, so a rival can take the number of its schema, spec or order. */
class RacingReplaceTest {
    private static final PartitionSpec FLAT = PartitionSpec.unpartitioned();

    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create(
            "t",
            PartitionSpec.builderFor(SCHEMA).identity("part").bucket("id", 4).build(),
            Map.of());

    @Test
    void aReplaceIsRefusedIfItsSchemasNumberIsTaken() {
        String replace = replace(SCHEMA.select("part"), TestCatalog.SPEC, SortOrder.unsorted());
        table.updateSchema().renameColumn("id", "number").commit();
        assertRefused(replace, "schema");
    }

    @Test
    void aReplaceIsRefusedIfItsSpecsNumberIsTaken() {
        String replace = replace(SCHEMA, TestCatalog.SPEC, SortOrder.unsorted());
        table.updateSpec().removeField("part").removeField("id_bucket").commit();
        assertRefused(replace, "partition spec");
    }

    @Test
    void aReplaceIsRefusedIfItsSortOrdersNumberIsTaken() {
        String replace =
                replace(SCHEMA, FLAT, SortOrder.builderFor(SCHEMA).asc("id").build());
        table.replaceSortOrder().desc("part").commit();
        assertRefused(replace, "sort order");
    }

    @Test
    void aRivalThatAddsTheSameDefinitionsIsNoObstacle() {
        String replace = replace(
                SCHEMA, TestCatalog.SPEC, SortOrder.builderFor(SCHEMA).asc("id").build());
        table.updateSpec().removeField("id_bucket").commit();
        table.replaceSortOrder().asc("id").commit();

        TableMetadata replaced = TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "t", replace));
        assertThat(replaced.currentSnapshot().allManifests(catalog.io))
                .singleElement()
                .matches(manifest -> manifest.partitionSpecId() == replaced.defaultSpecId());
    }

    private void assertRefused(String replace, String kind) {
        Reply reply = catalog.send(Operation.COMMIT_TABLE, "t", replace);
        assertThat(reply.status()).as(text(reply)).isEqualTo(409);
        assertThat(text(reply)).contains("another " + kind);
    }

    private String replace(Schema schema, PartitionSpec spec, SortOrder order) {
        TableMetadata base = catalog.load("t");
        Prepared replace = new Prepared(
                        base.buildReplacement(schema, spec, order, base.location(), Map.of()), catalog.io)
                .then(draft -> {
                    PartitionData partition = new PartitionData(draft.spec().partitionType());
                    draft.newFastAppend()
                            .appendFile(Lake.describe(draft)
                                    .withPartition(partition)
                                    .withSortOrder(draft.sortOrder())
                                    .build())
                            .commit();
                });
        var changes = replace.current().changes();
        return UpdateTableRequestParser.toJson(
                new UpdateTableRequest(UpdateRequirements.forReplaceTable(base, changes), changes));
    }
}
