package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.names.Uuids;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No deletion takes a file from another table, however and whenever that table came to name it. */
class SharedFilesTest {
    private final TestCatalog catalog = TestCatalog.thatAllowsOverlaps();
    private final Table original = create("original");
    private final DataFile file = append("original", Lake.file(original));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopysExpirySparesTheOriginalsManifests(boolean fromFirstRelease) {
        Table copy = register("copy", underAnotherUuid());
        forgetIndexIf(fromFirstRelease);

        expireWithout("copy", copy, file);

        assertHolds(original, file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOriginalsExpirySparesACopysManifestsInAnEarlierDirectory(boolean fromFirstRelease) {
        original.updateProperties()
                .set("write.metadata.path", catalog.warehouse + "/moved")
                .commit();
        DataFile second = append("original", Lake.file(original));
        original.refresh();
        original.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredFiles(false)
                .commit();
        Table copy = register("copy", underAnotherUuid());
        forgetIndexIf(fromFirstRelease);

        expireWithout("original", original, file);

        assertHolds(copy, file, second);
    }

    @Test
    void garbageThatOutlivesItsTableIsSparedForACopy() {
        String older = catalog.load("original").metadataFileLocation();
        append("original", Lake.file(original));
        original.updateProperties().set("waybill.expire.enabled", "true").commit();
        sweepAfter(Duration.ofDays(6));
        Table recovered = register("recovered", older);
        catalog.send(Operation.DROP_TABLE, "original", "");

        // One node erases the table before another gets to its garbage.
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(name -> name.name().equals("original"));
        sweepAfter(Duration.ZERO);

        assertHolds(recovered, file);
    }

    @Test
    void aTableOfTheFirstReleaseStillHasItsGarbageCollected() {
        original.refresh();
        String list = original.currentSnapshot().manifestListLocation();
        String manifest =
                original.currentSnapshot().allManifests(catalog.io).getFirst().path();
        forgetIndexIf(true);

        expireWithout("original", original, file);

        assertThat(catalog.files).doesNotContain(list, manifest);
    }

    @Test
    void aPurgeSparesAFileThatATableOfTheFirstReleaseTookFromElsewhere() {
        Table taker = create("taker");
        append("taker", file);
        DataFile own = append("taker", Lake.file(taker));
        forgetIndexIf(true);

        purgeOriginal();

        assertHolds(taker, file, own);
        assertThat(Uuids.tables(catalog.ledger.rows(), original.uuid().toString()))
                .as("the purge is over")
                .isEmpty();
    }

    @Test
    void aPurgeSparesAFileThatOnlyAnOlderSnapshotOfARegisteredTableHas() {
        Table taker = create("taker");
        DataFile own = append("taker", Lake.file(taker));
        append("taker", file);
        taker.refresh();
        long withFile = taker.currentSnapshot().snapshotId();
        taker.newDelete().deleteFile(file).commit();
        String metadata = catalog.load("taker").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "taker", "");
        sweepAfter(Duration.ofHours(26));
        Table registered = register("registered", metadata);

        purgeOriginal();

        registered.manageSnapshots().rollbackTo(withFile).commit();
        assertThat(Lake.live(registered, "main")).containsExactlyInAnyOrder(own.location(), file.location());
        assertThat(catalog.files).contains(file.location());
    }

    private Table create(String name) {
        return catalog.create(name, PartitionSpec.unpartitioned(), Map.of());
    }

    private DataFile append(String name, DataFile added) {
        String body = TestCatalog.appendOf(PartitionSpec.unpartitioned(), added).toString();
        assertThat(catalog.send(Operation.APPEND, name, body).status()).isEqualTo(200);
        return added;
    }

    private String underAnotherUuid() {
        TableMetadata metadata = catalog.load("original");
        String json = TableMetadataParser.toJson(metadata)
                .replace(metadata.uuid(), UUID.randomUUID().toString());
        String location = catalog.warehouse + "/copies/v1.metadata.json";
        catalog.io.addFile(location, json.getBytes(UTF_8));
        return location;
    }

    private Table register(String name, String location) {
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(name, location);
        TestCatalog.metadata(catalog.send(Operation.REGISTER_TABLE, "", body));
        return catalog.table(name, "reader");
    }

    /** Makes the file's manifest garbage, and lets its time come. */
    private void expireWithout(String name, Table table, DataFile gone) {
        table.refresh();
        table.newDelete().deleteFile(gone).commit();
        table.updateProperties().set("waybill.expire.enabled", "true").commit();
        append(name, Lake.file(table));
        sweepAfter(Duration.ofDays(6));
        sweepAfter(Duration.ofHours(7));
        assertThat(catalog.load(name).snapshots()).hasSize(1);
    }

    /** The first release had no index of directories. */
    private void forgetIndexIf(boolean forget) {
        if (forget) {
            Edit all = new Edit.DeleteRange(new byte[] {'L'}, new byte[] {'M'});
            catalog.ledger.propose(new Command(null, List.of(), List.of(all))).join();
        }
    }

    private void purgeOriginal() {
        catalog.get(catalog.owner, Operation.DROP_TABLE, "original", Map.of("purgeRequested", "true"));
        sweepAfter(Duration.ofHours(26));
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
    }
}
