package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.names.Managed;
import io.waybill.catalog.upkeep.Chore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table leaves with a list that the catalog has never read, and that leads to another table's file. Its new catalog expires the list. */
class VanishedListsTest {
    private static final Map<String, String> MANAGED =
            Map.of(Managed.PROPERTY, "true", TableProperties.MAX_SNAPSHOT_AGE_MS, "1");

    private final TestCatalog catalog = new TestCatalog();
    private final Table lender = catalog.create("lender", PartitionSpec.unpartitioned(), MANAGED);
    private final DataFile borrowed = Lake.file(lender);

    @ParameterizedTest
    @CsvSource({
        "UNREGISTER_TABLE, InvalidObjectState, 96",
        "DROP_TABLE, InvalidObjectState, 24",
        "DROP_TABLE, InternalError, 24"
    })
    void theFileStays(Operation leaving, String error, int hours) {
        catalog.io.deleteFile(leaveUnread(leaving, error));

        sweepFor(hours);

        assertThat(catalog.io.fileExists(borrowed.location())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNREGISTER_TABLE", "DROP_TABLE"})
    void aListThatIsReadAfterAllHoldsUpOnlyTheLender(Operation leaving) {
        Table witness = catalog.create("witness", lender.spec(), MANAGED);
        DataFile unreached = Lake.file(witness);
        addAndDelete(witness, unreached);
        leaveUnread(leaving, "InvalidObjectState");

        sweepFor(24);

        assertThat(List.of(borrowed.location(), unreached.location()))
                .filteredOn(catalog.io::fileExists)
                .containsExactly(borrowed.location());
    }

    /** Storage gives the error for the list until the table has left. Returns the list. */
    private String leaveUnread(Operation leaving, String error) {
        String location = catalog.warehouse + "/borrower";
        Prepared elsewhere = new Prepared(
                TableMetadata.newTableMetadata(lender.schema(), lender.spec(), location, Map.of()), catalog.io);
        elsewhere.then(it -> it.newFastAppend().appendFile(borrowed).stageOnly().commit());
        String list = elsewhere.current().snapshots().getFirst().manifestListLocation();
        String file = location + "/metadata/v1.metadata.json";
        catalog.io.addFile(file, TableMetadataParser.toJson(elsewhere.current()).getBytes(UTF_8));
        addAndDelete(lender, borrowed);
        catalog.unopenable.put(list, error);
        TestCatalog.metadata(catalog.register("borrower", file));
        if (error.equals("InvalidObjectState")) {
            catalog.owner.sweep(_ -> true);
        }
        Reply left = catalog.send(leaving, "borrower", "");
        checkState(left.status() < 300, TestCatalog.text(left));
        catalog.unopenable.clear();
        return list;
    }

    private static void addAndDelete(Table table, DataFile file) {
        table.newAppend().appendFile(file).commit();
        table.newDelete().deleteFile(file).commit();
    }

    private void sweepFor(int hours) {
        for (int hour = 0; hour < hours; hour += 2) {
            catalog.advance(Duration.ofHours(2));
            catalog.owner.sweep(_ -> true);
            catalog.owner.sweep(Chore.COLLECTION, _ -> true);
        }
    }
}
