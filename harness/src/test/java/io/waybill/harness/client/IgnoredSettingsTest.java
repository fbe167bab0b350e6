package io.waybill.harness.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.iceberg.SerializableTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.Test;

class IgnoredSettingsTest extends OnACluster {
    @Test
    void noClassIsLoadedOnATablesWord() {
        observed.updateProperties()
                .set(TableProperties.WRITE_LOCATION_PROVIDER_IMPL, "absent.Provider")
                .set("io-impl", "absent.FileIO")
                .commit();

        Table table = client().loadTable(name);

        assertThat(new Table[] {table, table.newTransaction().table(), SerializableTable.copyOf(table)})
                .allSatisfy(it ->
                        assertThat(it.locationProvider().newDataLocation("f")).isEqualTo(table.location() + "/data/f"));
    }
}
