package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A MERGE or an overwrite that matched no row is sent as an append. Two of those must not both land on one base. */
class BlindAppendsTest {
    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            spark.app.id=1 engine-name=spark engine-version=4.1.4 | ''                      | 409
            spark.app.id=1 engine-name=spark engine-version=4.1.4 | no-overwrites           | 409
            spark.app.id=1 engine-name=spark engine-version=4.1.4 | no-merges               | 200
            trino_query_id=1                                      | no-merges               | 200
            job=pyiceberg                                         | no-merges               | 409
            job=pyiceberg                                         | no-overwrites           | 409
            job=pyiceberg                                         | no-merges no-overwrites | 200
            iceberg-version=1.12.0 engine-name=spark              | no-merges               | 409
            iceberg-version=1.12.0 engine-name=spark              | no-merges no-overwrites | 200
            """)
    void anAppendIsRebasedOnlyOnceTheOwnerHasRuledOutAllElseThatItMayBe(String summary, String declared, int status) {
        Reply second = secondOfTwo(summary, declared);

        assertThat(second.status()).as(text(second)).isEqualTo(status);
    }

    @Test
    void aConflictSaysThatALibrarysAppendMayBeAnOverwrite() {
        assertThat(text(secondOfTwo("job=pyiceberg", "")))
                .contains("waybill.rebase.no-merges=true (if nobody runs a MERGE or an upsert here) together with"
                        + " waybill.rebase.no-overwrites=true (if nobody runs an overwrite through a library here)");
    }

    private Reply secondOfTwo(String summary, String declared) {
        Map<String, String> properties = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(declared)
                .collect(Collectors.toMap(name -> "waybill.rebase." + name, _ -> "true"));
        Table table = catalog.create("t", properties);
        String first = append(table, summary);
        String second = append(table, summary);
        TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "t", first));
        return catalog.send(Operation.COMMIT_TABLE, "t", second);
    }

    private String append(Table table, String summary) {
        ObjectNode request = Prepared.append(table, catalog.newFile(0)).request();
        ObjectNode sent = OnOneTable.snapshotIn(request).withObjectProperty("summary");
        sent.remove("iceberg-version");
        Splitter.on(' ').withKeyValueSeparator('=').split(summary).forEach(sent::put);
        return request.toString();
    }
}
