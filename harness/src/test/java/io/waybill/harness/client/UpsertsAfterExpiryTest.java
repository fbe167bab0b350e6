package io.waybill.harness.client;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.ValidationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On format 3, a Flink upsert that writes a key twice adds a file together with its deletion vector. */
class UpsertsAfterExpiryTest extends OnACluster {
    private DataFile old;

    @BeforeEach
    void expireASnapshot() {
        observed.updateProperties().set("format-version", "3").commit();
        old = file(observed);
        observed.newAppend().appendFile(old).commit();
        observed.newAppend().commit();
        observed.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }

    @Test
    void anUpsertLandsAfterAnExpiry() {
        upsert(client().table(name));
    }

    @Test
    @ExpectedToFail(
            value = "Iceberg validates a row delta's vectors back to the table's first snapshot",
            withExceptions = ValidationException.class)
    void aStockClientsUpsertLandsAfterAnExpiry() {
        upsert(observed);
    }

    @Test
    void anUpsertInATransactionLandsAfterAnExpiry() {
        DataFile rows = file(observed);
        Transaction steps = client().table(name).newTransaction();

        steps.newRowDelta().addRows(rows).addDeletes(vectorFor(rows)).commit();
        steps.commitTransaction();

        Lake.assertHolds(observed, old, rows);
    }

    @Test
    void aTransactionsUpsertsLandThoughTheirBaseExpiresMeanwhile() {
        DataFile first = file(observed);
        DataFile second = file(observed);
        Transaction steps = client().table(name).newTransaction();
        steps.newRowDelta().addRows(first).addDeletes(vectorFor(first)).commit();
        steps.newRowDelta().addRows(second).addDeletes(vectorFor(second)).commit();
        observed.newAppend().commit();
        observed.newAppend().commit();
        observed.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        steps.commitTransaction();

        Lake.assertHolds(observed, old, first, second);
    }

    @Test
    void aVectorForAnOlderFileIsStillValidated() {
        assertThatThrownBy(client().table(name)
                        .newRowDelta()
                        .addRows(file(observed))
                        .addDeletes(vectorFor(old))::commit)
                .hasMessageContaining("Cannot determine history");
    }

    private void upsert(Table table) {
        DataFile rows = file(table);
        table.newRowDelta().addRows(rows).addDeletes(vectorFor(rows)).commit();

        assertThat(Lake.live(stock.loadTable(name), "main")).containsExactlyInAnyOrder(old.location(), rows.location());
    }

    private DeleteFile vectorFor(DataFile rows) {
        return FileMetadata.deleteFileBuilder(observed.spec())
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(Lake.write(observed))
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .withReferencedDataFile(rows.location())
                .withContentOffset(0)
                .withContentSizeInBytes(1)
                .build();
    }
}
