package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Answers that tell a client too little, or too much. */
class MisleadingAnswersTest extends OnOneTable {
    @Test
    @ExpectedToFail("A create that is resent without a key is told 409 about its own success")
    void aResentCreateWithoutAKeySucceeds() {
        String body = "{\"name\": \"new\", \"schema\": %s}".formatted(SchemaParser.toJson(Lake.SCHEMA));
        assertThat(withoutKey(Operation.CREATE_TABLE, "", body).status()).isEqualTo(200);

        Reply again = withoutKey(Operation.CREATE_TABLE, "", body);

        assertThat(again.status()).as(text(again)).isEqualTo(200);
    }

    @Test
    @ExpectedToFail("A drop that is resent without a key is told 404 about its own success")
    void aResentDropWithoutAKeySucceeds() {
        assertThat(withoutKey(Operation.DROP_TABLE, NAME.name(), "").status()).isEqualTo(204);

        Reply again = withoutKey(Operation.DROP_TABLE, NAME.name(), "");

        assertThat(again.status()).as(text(again)).isEqualTo(204);
    }

    @Test
    void aStatusDoesNotShowWhichRunsAForeignTableHas() {
        Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
        ObjectNode run = appendOf(file(other));
        run.putObject("writer").put("name", "payroll").put("sequence", 1);
        assertThat(catalog.send(Operation.APPEND, "other", run.toString()).status())
                .isEqualTo(200);

        assertThat(guess(other, "payroll")).as("the answer to a right guess").isEqualTo(guess(other, "orders"));
    }

    @Test
    void aWriterWhoseTableWasReplacedIsToldOfAConflict() {
        Table dropped = table;
        recreate(2);

        assertThat(guess(dropped, "payroll")).isEqualTo(409);
    }

    private int guess(Table foreign, String writer) {
        ObjectNode append = appendOf(file(table));
        append.putObject("writer").put("name", writer).put("sequence", 1);
        append.putArray("requirements")
                .addObject()
                .put("type", "assert-table-uuid")
                .put("uuid", foreign.uuid().toString());
        Caller confined =
                catalog.caller("writer", catalog.newKey(), null).with(new Clearance(List.of(), true, null, true, null));
        return catalog.owner
                .handle(catalog.request(Operation.APPEND, NAME.name(), append.toString(), confined))
                .status();
    }

    private Reply withoutKey(Operation operation, String name, String body) {
        return catalog.owner.handle(catalog.request(operation, name, body, catalog.caller("client", null, null)));
    }
}
