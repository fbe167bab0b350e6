package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Main lacks a manifest, which may yet be put back with any file in it. */
class LostManifestsTest extends OnOneTable {
    private final DataFile live = Lake.file(table);
    private final Snapshot whole =
            land(Prepared.append(table, Lake.file(table))).snapshot();
    private final Snapshot broken = land(Prepared.append(table, live)).snapshot();
    private final String manifest = broken.allManifests(catalog.io).getFirst().path();
    private byte[] content = {};

    @BeforeEach
    void loseIt() throws IOException {
        try (InputStream in = catalog.io.newInputFile(manifest).newStream()) {
            content = in.readAllBytes();
        }
        catalog.io.deleteFile(manifest);
        catalog.advance(Duration.ofHours(26));
        catalog.failOver();
    }

    @Test
    void noFileIsAddedUntilTheManifestIsBack() {
        Reply reply = call(Operation.APPEND, appendOf(live));
        assertThat(reply.status()).isEqualTo(503);
        assertThat(text(reply)).contains(manifest);

        catalog.io.addFile(manifest, content);

        assertThat(append(live)).isEqualTo(422);
        assertThat(append(Lake.file(table))).isEqualTo(200);
    }

    @Test
    void aBadCommitDoesNotHaveItsSenderDeleteOneOfItsFiles() {
        assertThat(call(Operation.APPEND, appendOf(live).put("brnach", "x")).status())
                .isEqualTo(422);
    }

    @Test
    void aResendReadsNoOtherManifest() {
        catalog.failOver();
        assertThat(append(live)).isEqualTo(503);
        catalog.reads.clear();

        assertThat(append(live)).isEqualTo(503);

        assertThat(catalog.reads).filteredOn(it -> it.endsWith(".avro")).containsOnly(manifest);
    }

    @Test
    void anotherOwnerAnswersTheSame() {
        assertThat(append(live)).isEqualTo(503);
        catalog.failOver();
        assertThat(append(live)).isEqualTo(503);
        catalog.io.addFile(manifest, content);
        catalog.failOver();
        assertThat(append(live)).isEqualTo(422);
    }

    @Test
    void aRollbackMendsTheTable() {
        assertThat(append(live)).isEqualTo(503);

        table.manageSnapshots().rollbackTo(whole.snapshotId()).commit();

        assertThat(append(live)).isEqualTo(200);
    }

    @Test
    void aReplacementMendsTheTable() {
        assertThat(append(live)).isEqualTo(503);

        Prepared replacement = Prepared.of(table, _ -> {});
        replacement.commit(
                null,
                TableMetadata.buildFrom(replacement.refresh()).removeRef("main").build());
        land(replacement.then(draft -> draft.newAppend().appendFile(live).commit()));

        assertThat(append(Lake.file(table))).isEqualTo(200);
    }

    @Test
    void theTableCanBeDropped() {
        assertThat(append(live)).isEqualTo(503);
        assertThat(call(Operation.DROP_TABLE, "").status()).isEqualTo(204);
    }

    @Test
    void aFileThatOnlyABrokenTagHasIsNotGivenUp() {
        table.manageSnapshots()
                .createTag("old", broken.snapshotId())
                .rollbackTo(whole.snapshotId())
                .commit();
        catalog.advance(Duration.ofHours(26));

        assertThat(call(Operation.APPEND, appendOf(live).put("brnach", "x")).status())
                .isEqualTo(422);
    }

    @Test
    void aReplacementThatLosesARaceIsRefused() {
        Prepared replacement = Prepared.of(table, _ -> {});
        replacement.commit(
                null,
                TableMetadata.buildFrom(replacement.refresh()).removeRef("main").build());
        ObjectNode request = replacement
                .then(draft -> draft.newAppend().appendFile(Lake.file(table)).commit())
                .request();
        request.withArray("requirements")
                .addObject()
                .put("type", "assert-current-schema-id")
                .put("current-schema-id", 7);

        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(422);
    }

    @Test
    void aManifestThatIsCutShortAtTheEndOfABlockDoesNotPassForWhole() {
        cutShort();
        assertThat(append(Lake.file(table))).isEqualTo(503);
        assertThat(append(Lake.file(table))).as("while the loss is remembered").isEqualTo(503);

        catalog.io.addFile(manifest, content);

        assertThat(append(live)).isEqualTo(422);
    }

    /** A merge would make the loss permanent, though the manifest can still be put back. */
    @Test
    void aManifestThatIsCutShortIsNotMerged() {
        catalog.io.addFile(manifest, content);
        assertThat(append(Lake.file(table))).as("which takes a whole census").isEqualTo(200);
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [
                 {"action": "set-properties", "updates": {"commit.manifest.min-count-to-merge": "2"}}]}"""));
        cutShort();
        catalog.failOver();
        for (int i = 0; i < 8; i++) {
            assertThat(append(Lake.file(table))).isEqualTo(200);
        }

        catalog.io.addFile(manifest, content);
        table.refresh();

        assertThat(table.currentSnapshot().allManifests(catalog.io)).hasSizeLessThan(11);
        assertThat(Lake.live(table, "main")).contains(live.location());
    }

    private void cutShort() {
        // Avro ends the header and each block with the same 16 bytes.
        byte[] marker = Arrays.copyOfRange(content, content.length - 16, content.length);
        catalog.io.addFile(manifest, Arrays.copyOf(content, Bytes.indexOf(content, marker) + marker.length));
    }

    private int append(DataFile file) {
        return call(Operation.APPEND, appendOf(file)).status();
    }
}
