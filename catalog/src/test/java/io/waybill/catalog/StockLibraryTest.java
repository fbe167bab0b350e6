package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What Iceberg's own library does wrong on its side of a commit, where the catalog cannot stop it. */
class StockLibraryTest extends OnOneTable {
    @Test
    @ExpectedToFail("Iceberg's expiry inside a transaction deletes its files before the commit is sent")
    void anExpiryInATransactionThatFailsDeletesNothing() {
        DataFile live = file(table);
        table.newAppend().appendFile(live).commit();
        Transaction transaction = table.newTransaction();
        transaction.updateSchema().addColumn("ours", Types.StringType.get()).commit();
        transaction.newDelete().deleteFile(live).commit();
        transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        table.updateSchema().addColumn("theirs", Types.StringType.get()).commit();

        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(CommitFailedException.class);

        assertThat(catalog.files)
                .contains(live.location(), table.currentSnapshot().manifestListLocation());
    }

    @Test
    void aTransactionThatExpiresItsOwnSnapshotLands() {
        table.newAppend().appendFile(file(table)).commit();
        Transaction transaction = table.newTransaction();
        transaction.newAppend().appendFile(file(table)).commit();
        transaction.newAppend().appendFile(file(table)).commit();
        transaction
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1)
                .commit();

        assertThatCode(transaction::commitTransaction).doesNotThrowAnyException();
    }

    @Test
    void anExpiringReplacementLandsThoughItsSequenceNumberIsTaken() {
        land(Prepared.append(table, file(table)));
        Prepared steps = Prepared.of(table, _ -> {});
        steps.commit(
                null, TableMetadata.buildFrom(steps.refresh()).removeRef("main").build());
        for (int i = 0; i < 2; i++) {
            steps.then(draft -> draft.newFastAppend().appendFile(file(table)).commit());
        }
        table.newFastAppend().appendFile(file(table)).stageOnly().commit();

        Reply reply = commit(steps.then(StockLibraryTest::expire));

        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
    }

    /** Only a manifest that the expiry has deleted showed that the table has the file, and not another table. */
    @Test
    void aConfinedWriterCannotKeepAnOutsideFileWhoseManifestItHasDeleted() {
        DataFile outside = file(catalog.create("other", PartitionSpec.unpartitioned(), Map.of()));
        DataFile deleted = file(table);
        land(Prepared.append(table, outside, deleted));
        Prepared steps = Prepared.of(
                        table, draft -> draft.newDelete().deleteFile(deleted).commit())
                .then(StockLibraryTest::expire);
        catalog.failOver();

        Reply reply = commitConfined(steps);

        assertThat(reply.status()).as(TestCatalog.text(reply)).isIn(403, 422);
    }

    @Test
    @ExpectedToFail("Iceberg gives up a change of refs, unsent, if any commit has landed since it began")
    void aTagLandsBesideAnAppend() {
        long first = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        ManageSnapshots tag = table.manageSnapshots().createTag("audit", first);
        TestCatalog.metadata(commit(Prepared.append(table, file(table))));

        tag.commit();

        assertThat(table.refs()).containsKey("audit");
    }

    @Test
    @ExpectedToFail("Iceberg gives up a transaction's schema change, unsent, if any commit has landed since it began")
    void aTransactionsNewColumnLandsBesideAnAppend() {
        Transaction transaction = table.newTransaction();
        transaction.updateSchema().addColumn("note", Types.StringType.get()).commit();
        TestCatalog.metadata(commit(Prepared.append(table, file(table))));

        transaction.commitTransaction();

        assertThat(table.schema().findField("note")).isNotNull();
    }

    private static void expire(Table draft) {
        draft.expireSnapshots().expireOlderThan(Long.MAX_VALUE).retainLast(1).commit();
    }
}
