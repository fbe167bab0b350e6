package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.Uuids;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that only registers have changed takes any later file of its source, whatever the catalog mended in the last. */
class MirroredTablesTest {
    private final TestCatalog catalog = new TestCatalog();
    private final String location = catalog.warehouse + "/source";
    private final ObjectNode source;
    private String file;

    MirroredTablesTest() {
        Prepared elsewhere = new Prepared(
                TableMetadata.newTableMetadata(TestCatalog.SCHEMA, PartitionSpec.unpartitioned(), location, Map.of()),
                catalog.io);
        elsewhere.then(it -> it.newFastAppend().appendFile(Lake.file(it)).commit());
        source = (ObjectNode) TestCatalog.json(TableMetadataParser.toJson(elsewhere.current()));
        file = write();
    }

    @ParameterizedTest
    @CsvSource({"none, 1", "none, 5", "refs, 1", "refs, 5", "statistics, 1", "statistics, 5"})
    void everySyncLands(String trait, int commitsBetween) {
        mark(trait);
        for (int syncs = 0; syncs < 4; syncs++) {
            commitInTheSource(commitsBetween);

            assertSyncs();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneAfterADrop(boolean isErased) {
        mark("refs");
        commitInTheSource(1);
        assertSyncs();
        catalog.send(Operation.DROP_TABLE, "mirror", "");
        for (int sweeps = 0; isErased && sweeps < 4; sweeps++) {
            catalog.advance(Duration.ofHours(13));
            catalog.owner.sweep(_ -> true);
        }
        assertThat(Uuids.allTables(catalog.ledger.rows()).isEmpty()).isEqualTo(isErased);
        commitInTheSource(1);

        assertSyncs();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "refs"})
    void anEarlierFileOfTheSourceIsRefused(String trait) {
        mark(trait);
        commitInTheSource(1);
        String earlier = file;
        commitInTheSource(1);
        assertSyncs();

        assertRefused(earlier);
    }

    @ParameterizedTest
    @CsvSource({"property, 1", "property, 5", "tag, 5", "staged, 5"})
    void aCommitHereEndsTheMirror(String kind, int commitsBetween) {
        mark("refs");
        commitInTheSource(1);
        assertSyncs();
        var mirror = catalog.table("mirror", "writer");
        switch (kind) {
            case "tag" ->
                mirror.manageSnapshots()
                        .createTag("audit", mirror.currentSnapshot().snapshotId())
                        .commit();
            case "staged" ->
                mirror.newAppend().appendFile(Lake.file(mirror)).stageOnly().commit();
            default -> mirror.updateProperties().set("owner", "freight").commit();
        }
        commitInTheSource(commitsBetween);

        assertRefused(file);
    }

    @Test
    void aSyncOfAnUnchangedSourceLands() {
        mark("statistics");
        commitInTheSource(1);
        assertSyncs();

        assertSyncs();
    }

    /** Gives the source's later files something that the catalog mends. */
    private void mark(String trait) {
        if (trait.equals("refs")) {
            source.putObject("refs");
        } else if (trait.equals("statistics")) {
            source.putArray("statistics")
                    .add(TestCatalog.json("""
                    {"snapshot-id": %s, "statistics-path": "%s/metadata/gone.stats", "file-size-in-bytes": 40,
                     "file-footer-size-in-bytes": 20, "blob-metadata": []}""".formatted(source.get("current-snapshot-id"), location)));
        }
    }

    /** The source logs two files, and each of its commits takes a minute. */
    private void commitInTheSource(int commits) {
        for (int n = 0; n < commits; n++) {
            var log = source.withArrayProperty("metadata-log");
            log.addObject().put("metadata-file", file).set("timestamp-ms", source.get("last-updated-ms"));
            if (log.size() > 2) {
                log.remove(0);
            }
            catalog.advance(Duration.ofMinutes(1));
            catalog.send(Operation.UPDATE_NAMESPACE, "", "{}"); // The ledger's time moves only with its log.
            source.put("last-updated-ms", catalog.ledger.now() - 30_000);
            source.withObjectProperty("properties")
                    .put("commit", UUID.randomUUID().toString());
            file = write();
        }
    }

    private String write() {
        String name = "%s/metadata/00002-%s.metadata.json".formatted(location, UUID.randomUUID());
        catalog.io.addFile(name, source.toString().getBytes(UTF_8));
        return name;
    }

    private void assertSyncs() {
        assertThat(TestCatalog.metadata(sync(file)).properties())
                .containsEntry("commit", source.at("/properties/commit").asText());
    }

    private void assertRefused(String metadata) {
        Reply reply = sync(metadata);
        assertThat(reply.status()).isEqualTo(400);
        assertThat(TestCatalog.text(reply)).contains("lacks commits");
    }

    private Reply sync(String metadata) {
        return catalog.send(Operation.REGISTER_TABLE, "", """
                {"name": "mirror", "metadata-location": "%s", "overwrite": true}""".formatted(metadata));
    }
}
