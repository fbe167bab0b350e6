package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Headers;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

        assertKnownAsARerun(call(Operation.APPEND, append));
        assertKnownAsARerun(call(Operation.APPEND, appendOf(first)));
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
        assertKnownAsARerun(call(Operation.APPEND, appendOf(first)));

        delete(compactedAgain);

        landsAfterTheCleanUp(appendOf(first));
    }

    @Test
    void noResendBringsADeletedFileBack() {
        lands(append);
        delete(first);
        expireBehind(last);
        registerAgain();

        assertKnownAsARerun(call(Operation.APPEND, append));
        assertRefusedWithoutKey(appendOf(first));
        landsAfterTheCleanUp(appendOf(first));
    }

    @Test
    void aRetainedAppendIsReplayed() {
        lands(append);
        registerAgain();

        Reply reply = call(Operation.APPEND, append);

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
            lands(both);
        }
    }

    @Test
    void noKeylessResendBringsADeletedFileBackDaysLater() {
        lands(appendOf(first));
        delete(first);
        expireBehind(last);
        registerAgain();
        catalog.advance(Duration.ofDays(3));

        assertRefusedWithoutKey(appendOf(first));
    }

    @Test
    @ExpectedToFail(
            value = "The file has passed that snapshot's sequence number",
            withExceptions = AssertionError.class)
    void aSnapshotThatWasGivenUpMayBeRerunAfterAnotherRegister() {
        lands(appendOf(last));
        String earlier = "{\"name\": \"%s\", \"metadata-location\": \"%s\", \"overwrite\": true}"
                .formatted(NAME.name(), catalog.load(NAME.name()).metadataFileLocation());
        lands(append);
        TestCatalog.metadata(catalog.owner.handle(new Request(
                Operation.REGISTER_TABLE,
                TestCatalog.NAMESPACE,
                "",
                Map.of("accept-loss", "true"),
                earlier.getBytes(UTF_8),
                catalog.caller("admin", catalog.newKey(), null))));
        lands(appendOf(file(table)));
        registerAgain();

        lands(append);
    }

    private void assertRefusedWithoutKey(ObjectNode body) {
        assertThat(call(Operation.APPEND, body, null, null).status()).isEqualTo(422);
        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(1);
    }

    private void lands(ObjectNode body) {
        assertLanded(call(Operation.APPEND, body));
    }

    /** For an hour, another guard refuses every file that the engine's expiry may be deleting. */
    private void landsAfterTheCleanUp(ObjectNode body) {
        catalog.advance(Duration.ofMinutes(61));
        lands(body);
    }

    private void assertKnownAsARerun(Reply reply) {
        assertCannotTell(reply);
        assertThat(TestCatalog.text(reply)).doesNotContain("may be deleting");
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
