package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Headers;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is registered again keeps the guards of the snapshots and files that its metadata file no longer shows. */
class RegisteredGuardsTest extends OnOneTable {
    private final DataFile first = file(table);
    private final DataFile compacted = file(table);
    private final DataFile last = file(table);
    private final ObjectNode append = appendOf(first).put("snapshot-id", 1001);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFileThatAnExpiredSnapshotRewroteIsRefused(int registers) {
        lands(append);
        compact(first, compacted);
        expireBehind(last);
        for (int n = 0; n < registers; n++) {
            registerAgain();
        }

        assertCannotTell(call(Operation.APPEND, append));
        assertCannotTell(call(Operation.APPEND, appendOf(first)));
        assertHolds(table, compacted, last);
    }

    @Test
    void itsRowsAreFollowedThroughRegistersUntilTheyAreDeleted() {
        DataFile compactedAgain = file(table);
        lands(append);
        compact(first, compacted);
        expireBehind(last);
        registerAgain();
        compact(compacted, compactedAgain);
        expireBehind(file(table));
        registerAgain();
        assertCannotTell(call(Operation.APPEND, appendOf(first)));

        delete(compactedAgain);

        lands(appendOf(first));
    }

    @Test
    void noResendBringsADeletedFileBack() {
        lands(append);
        delete(first);
        expireBehind(last);
        registerAgain();

        assertCannotTell(call(Operation.APPEND, append));
        assertCannotTell(withoutKey(appendOf(first)));
        lands(appendOf(first));
    }

    @Test
    void aRetainedAppendIsReplayed() {
        lands(append);
        registerAgain();

        Reply reply = withoutKey(append);

        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
        assertThat(reply.headers()).containsEntry(Headers.REPLAYED, "true").containsEntry(Headers.SNAPSHOT_ID, "1001");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aCopyTakesWhatItsOriginalHasTakenSince(int formatVersion) {
        recreate(formatVersion);
        lands(appendOf(file(table)));
        expireBehind(file(table));
        TestCatalog.metadata(call(
                Operation.REGISTER_TABLE,
                "{\"name\": \"other\", \"metadata-location\": \"%s\"}"
                        .formatted(catalog.load(NAME.name()).metadataFileLocation())));
        registerAgain();

        for (ObjectNode both : new ObjectNode[] {appendOf(file(table)).put("snapshot-id", 7), appendOf(file(table))}) {
            assertThat(catalog.send(Operation.APPEND, "other", both.toString()).status())
                    .isEqualTo(200);
            assertLanded(withoutKey(both));
        }
    }

    private Reply withoutKey(ObjectNode body) {
        return call(Operation.APPEND, body, null, null);
    }

    private void lands(ObjectNode body) {
        assertLanded(call(Operation.APPEND, body));
    }

    private static void assertLanded(Reply reply) {
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
        assertThat(reply.headers()).containsEntry(Headers.REPLAYED, "false");
    }

    private void compact(DataFile from, DataFile into) {
        table.refresh();
        table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .deleteFile(from)
                .addFile(into)
                .commit();
    }

    private void delete(DataFile file) {
        table.refresh();
        table.newDelete().deleteFile(file).commit();
    }

    private void expireBehind(DataFile appended) {
        table.newFastAppend().appendFile(appended).commit();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredFiles(false)
                .commit();
        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(1);
    }
}
