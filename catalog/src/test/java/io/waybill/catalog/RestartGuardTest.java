package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Headers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What catches an engine that restarted and lost its key. */
class RestartGuardTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", Map.of());
    private final DataFile file = catalog.newFile(0);

    /** Neither a 404, at which clients delete their files, nor a table whose files a purge may be deleting. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDayOldCommitWithoutAKeyToADroppedTableGets422(boolean landed) {
        Transaction append = table.newTransaction();
        append.newFastAppend().appendFile(file).commit();
        String body = TestOperations.requestFor("t", append);
        Supplier<Reply> send = () -> catalog.owner.handle(
                catalog.request(Operation.COMMIT_TABLE, "t", body, catalog.caller("c", null, null)));
        if (landed) {
            assertThat(send.get().status()).isEqualTo(200);
        }
        catalog.send(Operation.DROP_TABLE, "t", "");
        catalog.advance(Duration.ofHours(25));

        assertThat(send.get().status()).isEqualTo(422);
    }

    @Test
    void aLiveFileIsRefusedWithItsReceipt() {
        Reply first = add(file);
        Reply again = add(file);

        assertThat(again.status()).isEqualTo(422);
        assertThat(TestCatalog.json(again).get("original")).isEqualTo(TestCatalog.json(first));
    }

    @Test
    void aPartialRepeatIsRefusedWithoutAReceipt() {
        add(file);
        Reply again = add(file, catalog.newFile(0));

        assertThat(again.status()).isEqualTo(422);
        assertThat(TestCatalog.text(again)).contains(file.location()).doesNotContain("original");
    }

    @Test
    void noOtherFaultInACommitLetsItsClientDeleteALiveFile() {
        Transaction restarted = table.newTransaction();
        restarted.newFastAppend().appendFile(file).commit();
        String stale = TestOperations.requestFor("t", restarted);
        add(file);
        DataFile missing = catalog.newFile(0);
        catalog.io.deleteFile(missing.location());

        assertThat(catalog.send(Operation.COMMIT_TABLE, "t", stale).status()).isEqualTo(422);
        assertThat(add(file, missing).status()).isEqualTo(422);
        assertThat(add(missing).status()).isEqualTo(400);
        assertThat(catalog.send(Operation.DROP_TABLE, "t", "").status()).isEqualTo(204);
        assertThat(catalog.send(Operation.COMMIT_TABLE, "t", stale).status()).isEqualTo(422);
    }

    @Test
    void aCompactedFileIsStillRefused() {
        add(file);
        table.refresh();
        table.newRewrite().deleteFile(file).addFile(catalog.newFile(0)).commit();

        assertThat(add(file).status()).isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionMayBeLoadedAgainThoughItWasRewrittenWithAnother(boolean compaction) {
        DataFile other = catalog.newFile(1);
        add(file, other);
        table.refresh();
        List<DataFile> outputs = List.of(catalog.newFile(0), catalog.newFile(1));
        if (compaction) {
            table.newRewrite()
                    .deleteFile(file)
                    .deleteFile(other)
                    .addFile(outputs.get(0))
                    .addFile(outputs.get(1))
                    .commit();
        } else {
            table.newOverwrite()
                    .deleteFile(file)
                    .deleteFile(other)
                    .addFile(outputs.get(0))
                    .addFile(outputs.get(1))
                    .commit();
        }
        assertThat(add(file).status()).isEqualTo(422);
        table.newDelete().deleteFile(outputs.get(0)).commit();

        assertThat(add(file).status()).isEqualTo(200);
        assertThat(TestCatalog.text(add(other))).contains("422", "may already have");
    }

    @Test
    void aPartitionIsNotLoadedAgainIfARewriteMayHaveMovedItsRows() {
        DataFile other = catalog.newFile(1);
        add(file, other);
        table.refresh();
        DataFile output = catalog.newFile(0);
        table.newOverwrite()
                .deleteFile(file)
                .deleteFile(other)
                .addFile(output)
                .addFile(catalog.newFile(1))
                .addFile(catalog.newFile(1))
                .commit();
        table.newDelete().deleteFile(output).commit();

        assertThat(add(file).status()).isEqualTo(422);
    }

    @Test
    void aFileMayComeBackAfterADeleteOrARollback() {
        long empty = catalog.append("t");
        add(file);
        table.newDelete().deleteFile(file).commit();
        assertThat(add(file).status()).isEqualTo(200);

        table.refresh();
        table.manageSnapshots().rollbackTo(empty).commit();
        assertThat(add(file).status()).isEqualTo(200);
        assertThat(add(file).status()).isEqualTo(422);
    }

    @Test
    void eachBranchMayHaveTheFileOnce() {
        catalog.append("t");
        table.refresh();
        table.manageSnapshots().createBranch("side").commit();
        add(file);
        String onSide = TestCatalog.appendOf(file).put("branch", "side").toString();

        assertThat(catalog.send(Operation.APPEND, "t", onSide).status()).isEqualTo(200);
        assertThat(catalog.send(Operation.APPEND, "t", onSide).status()).isEqualTo(422);
        assertThat(add(file).status()).isEqualTo(422);
    }

    @Test
    void aRepeatedSequenceGetsItsOriginalReceiptEvenWithNewFiles() {
        Reply one = epoch(1);
        Reply three = epoch(3);

        assertThat(TestCatalog.json(epoch(3))).isEqualTo(TestCatalog.json(three));
        assertThat(TestCatalog.json(epoch(1))).isEqualTo(TestCatalog.json(one));
        assertThat(epoch(1).headers()).containsEntry(Headers.REPLAYED, "true");
        assertThat(epoch(2).status()).isEqualTo(422);
        assertThat(catalog.load("t").snapshots()).hasSize(2);
    }

    private Reply epoch(long sequence) {
        ObjectNode body = TestCatalog.appendOf(catalog.newFile(0));
        body.putObject("writer").put("name", "stream").put("sequence", sequence);
        return catalog.send(Operation.APPEND, "t", body.toString());
    }

    private Reply add(DataFile... files) {
        return catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(files).toString());
    }
}
