package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.ledger.Rows;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a grant on a table opens after an admin has put another table inside it. */
class TableDirectoriesTest {
    private final TestCatalog catalog = TestCatalog.thatAllowsOverlaps();
    private final Table outer = catalog.create("outer", Map.of());
    private final Table inner = catalog.create("inner", Map.of());

    @BeforeEach
    void nest() {
        inner.updateLocation().setLocation(outer.location() + "/inner").commit();
        catalog.append("inner");
    }

    @Test
    void aTableWithAnotherInsideItGetsNoAccess() {
        assertOuterIsWithheld();
    }

    @Test
    void aTableGetsNoAccessToTheFilesThatAnInnerTableLeftWhenItMoved() {
        inner.updateLocation().setLocation(catalog.warehouse + "/elsewhere").commit();

        assertOuterIsWithheld();
    }

    @Test
    void aTableGetsItsAccessBackOnceTheInnerTableIsDropped() {
        catalog.send(Operation.DROP_TABLE, "inner", "");

        assertThat(directoriesOfOuter().own()).containsExactly(outer.location());
    }

    private void assertOuterIsWithheld() {
        assertThatThrownBy(this::directoriesOfOuter).hasMessageContaining("another table shares");
    }

    private TableDirectories directoriesOfOuter() {
        Rows rows = catalog.ledger.rows();
        long id = Names.tableId(rows.get(Names.key(TableIdentifier.of(TestCatalog.NAMESPACE, "outer"))));
        TableDirectories.Bounds bounds = new TableDirectories.Bounds(List.of(catalog.warehouse), List.of());

        return TableDirectories.of(rows, id, false, bounds);
    }
}
