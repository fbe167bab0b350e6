package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;

/** A restored table whose heads lack files, or get them back. */
class RestoredHeadsTest extends OnOneTable {
    private final DataFile live = Lake.file(table);
    private final Snapshot first = land(Prepared.append(table, live)).snapshot();
    private final String manifest = first.allManifests(catalog.io).getFirst().path();

    @Test
    void aRollbackIsSearchedToo() {
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(manifest);
        restore();
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
        table.refresh();

        table.manageSnapshots().rollbackTo(first.snapshotId()).commit();

        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(503);
    }

    @Test
    void oneWhoseFilesComeBackAfterTheTakeoverIsMendedThen() throws IOException {
        catalog.io.deleteFile(catalog.load(NAME.name()).metadataFileLocation());
        byte[] content = takeAway(manifest);
        restore();
        catalog.owner.sweep(_ -> true);

        catalog.io.addFile(manifest, content);
        catalog.advance(Duration.ofHours(1));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.io.fileExists(catalog.load(NAME.name()).metadataFileLocation()))
                .isTrue();
    }

    @Test
    void aBranchThatLacksAManifestTakesNoFileTwice() {
        table.manageSnapshots().createBranch("audit").commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.advance(Duration.ofHours(50));
        catalog.io.deleteFile(manifest);
        restore();

        assertThat(call(Operation.APPEND, appendOf(live).put("branch", "audit")).status())
                .isIn(422, 503);
    }

    @Test
    void norDoesATableWhoseManifestHasJustComeBack() throws IOException {
        catalog.advance(Duration.ofHours(50));
        byte[] content = takeAway(manifest);
        catalog.failOver();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        catalog.io.addFile(manifest, content);

        assertThat(call(Operation.APPEND, appendOf(live)).status()).isIn(422, 503);
    }

    /** Its census is whole, but main could be moved to the new snapshot, which no load would search. */
    @Test
    void aBranchThatLacksAManifestTakesNoSnapshot() {
        table.manageSnapshots().createBranch("audit").commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(manifest);
        restore();

        assertThat(call(Operation.APPEND, appendOf(Lake.file(table)).put("branch", "audit"))
                        .status())
                .isEqualTo(503);
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
    }

    private byte[] takeAway(String file) throws IOException {
        try (InputStream in = catalog.io.newInputFile(file).newStream()) {
            byte[] content = in.readAllBytes();
            catalog.io.deleteFile(file);
            return content;
        }
    }

    private void restore() {
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());
    }
}
