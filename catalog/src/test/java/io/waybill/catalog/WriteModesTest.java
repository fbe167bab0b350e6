package io.waybill.catalog;

import static org.apache.iceberg.TableProperties.DELETE_MODE;
import static org.apache.iceberg.TableProperties.MERGE_MODE;
import static org.apache.iceberg.TableProperties.UPDATE_MODE;
import static org.apache.iceberg.TableProperties.UPSERT_ENABLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.tables.state.ShownProperties;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that gets upserts is changed by merge-on-read, and takes no copy of rows that may have missed a delete. */
class WriteModesTest {
    private static final List<String> MERGE_ON_READ = List.of("merge-on-read", "merge-on-read", "merge-on-read");
    private static final List<String> UNSET = List.of("", "", "");

    private final TestCatalog catalog = new TestCatalog();
    private final DataFile file = catalog.newFile(1);

    @Test
    void upsertsMakeItTheDefaultFromFormatTwoOn() {
        Table table = catalog.create("t", Map.of(UPSERT_ENABLED, "true", "format-version", "1"));
        assertThat(modes()).isEqualTo(UNSET);

        table.updateProperties().set("format-version", "2").commit();

        assertThat(modes()).isEqualTo(MERGE_ON_READ);
        assertThat(ShownProperties.ownOf(catalog.load("t"))).doesNotContainKeys(DELETE_MODE, UPDATE_MODE, MERGE_MODE);
    }

    /** Spark's changelog pairs rows by the key, and cannot read a snapshot that has delete files. */
    @Test
    void aKeyDoesOnlyOnceRowsAreDeletedByIt() {
        Table table = filled();

        table.updateSchema().setIdentifierFields("id").commit();
        assertThat(modes()).isEqualTo(UNSET);

        deleteByEquality(table);
        assertThat(modes()).isEqualTo(MERGE_ON_READ);
    }

    @Test
    void soDoEqualityDeletesForAsLongAsMainHasThem() {
        Table table = filled();
        table.newRowDelta().addDeletes(catalog.newDeletes(file, false, 2)).commit();
        assertThat(modes()).isEqualTo(UNSET);

        deleteByEquality(table);
        assertThat(modes()).isEqualTo(MERGE_ON_READ);
        catalog.append("t");
        assertThat(modes()).isEqualTo(MERGE_ON_READ);
        catalog.failOver();
        assertThat(modes()).isEqualTo(MERGE_ON_READ);
        table.newAppend().appendFile(catalog.newFile(2)).toBranch("side").commit();
        assertThat(modes()).isEqualTo(MERGE_ON_READ);

        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        assertThat(modes()).isEqualTo(UNSET);
    }

    @Test
    void theOwnersModeWins() {
        catalog.create("t", Map.of(UPSERT_ENABLED, "true", UPDATE_MODE, "copy-on-write"));

        assertThat(modes()).containsExactly("merge-on-read", "copy-on-write", "merge-on-read");
    }

    /** The statement began before the table's first delete, and so before any default could reach it. */
    @ParameterizedTest
    @ValueSource(strings = {"Apache Iceberg 1.12.0", "PyIceberg/0.11.1", "0.14.1"})
    void aCopyThatMayHaveMissedADeleteIsRefusedWhateverItsLibrary(String library) {
        Table table = filled();
        deleteByEquality(table);
        Prepared update = Prepared.of(
                table,
                it -> it.newOverwrite()
                        .deleteFile(file)
                        .addFile(catalog.newFile(1))
                        .set("spark.app.id", "app")
                        .commit());

        Reply reply = catalog.owner.handle(new Request(
                Operation.COMMIT_TABLE,
                TestCatalog.NAMESPACE,
                "t",
                Map.of("library", library),
                update.request().toString().getBytes(StandardCharsets.UTF_8),
                catalog.caller("engine", catalog.newKey(), null)));

        assertThat(TestCatalog.text(reply)).contains("400", "equality deletes");
        Lake.assertHolds(table, file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverwriteOfAPartitionCopiesNothingAndLands(boolean isDynamic) {
        Table table = filled();
        DataFile other = catalog.newFile(2);
        table.newAppend().appendFile(other).commit();
        deleteByEquality(table);
        table.newAppend().commit();
        DataFile fresh = catalog.newFile(1);

        if (isDynamic) {
            table.newReplacePartitions().addFile(fresh).commit();
        } else {
            table.newOverwrite()
                    .overwriteByRowFilter(Expressions.equal("part", 1))
                    .addFile(fresh)
                    .commit();
        }

        Lake.assertHolds(table, other, fresh);
    }

    private Table filled() {
        Table table = catalog.create("t", Map.of());
        table.newAppend().appendFile(file).commit();
        return table;
    }

    private void deleteByEquality(Table table) {
        DeleteFile deletes = catalog.newDeletes(file, true, 2);
        table.newRowDelta().addDeletes(deletes).commit();
    }

    private List<String> modes() {
        Map<String, String> shown = catalog.load("t").properties();
        return Stream.of(DELETE_MODE, UPDATE_MODE, MERGE_MODE)
                .map(name -> shown.getOrDefault(name, ""))
                .toList();
    }
}
