package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.Lake.fileWithColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import io.waybill.client.transport.Answer;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spec or a schema that is cleaned up leaves its number to the next, while files may still be written with it. */
class ReusedNumbersTest extends OnACluster {
    @ParameterizedTest
    @ValueSource(strings = {"append", "append after a refresh", "row delta", "transaction"})
    void aFileDoesNotLandUnderAnotherSpec(String how) {
        DataFile first = file(observed);
        observed.newAppend().appendFile(first).commit();
        observed.updateSpec().addField(Expressions.bucket("id", 8)).commit();
        Table table = client().table(name);
        DataFile file = Lake.describe(table).withPartitionPath("id_bucket_8=3").build();
        Runnable commit = switch (how) {
            case "row delta" -> table.newRowDelta().addRows(file)::commit;
            case "transaction" -> {
                Transaction transaction = table.newTransaction();
                transaction.newAppend().appendFile(file).commit();
                yield transaction::commitTransaction;
            }
            default -> table.newAppend().appendFile(file)::commit;
        };
        observed.updateSpec().removeField("id_bucket_8").commit();
        observed.expireSnapshots().cleanExpiredMetadata(true).commit();
        observed.updateSpec().addField(Expressions.bucket("id", 100)).commit();
        assertThat(observed.spec().specId()).isEqualTo(file.specId());
        if (how.endsWith("refresh")) {
            table.refresh();
        }

        assertThatThrownBy(commit::run).isInstanceOf(CleanableFailure.class);
        assertHolds(observed, first);
    }

    @Test
    void aFileLandsThoughItsPartitionsColumnWasDropped() {
        observed.updateSpec().addField("id").commit();
        Table table = client().table(name);
        DataFile file = Lake.describe(table).withPartitionPath("id=1").build();
        observed.updateSpec().removeField("id").commit();
        observed.updateSchema().deleteColumn("id").commit();
        table.refresh();

        table.newAppend().appendFile(file).commit();

        assertHolds(observed, file);
    }

    @Test
    void aSchemasNumberIsCheckedAsBothAndTheCurrentOneCanStillBeWritten() {
        observed.updateSchema().addColumn("x", Types.LongType.get()).commit();
        observed.updateSchema().deleteColumn("x").commit();
        observed.expireSnapshots().cleanExpiredMetadata(true).commit();
        observed.updateSchema()
                .allowIncompatibleChanges()
                .addRequiredColumn("must", Types.LongType.get())
                .commit();
        assertThat(observed.schema().schemaId()).isEqualTo(1);
        List<Integer> statuses = new ArrayList<>();
        Table table = client((attempt, wire) -> {
                    Answer answer = wire.send(attempt);
                    if (attempt.call().isChange()) {
                        statuses.add(answer.status());
                    }
                    return answer;
                })
                .table(name);
        DataFile file = fileWithColumns(table);

        table.newAppend().appendFile(file).commit();

        assertThat(statuses).containsExactly(409, 200);
        assertHolds(observed, file);
    }
}
