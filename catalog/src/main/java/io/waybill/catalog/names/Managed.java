package io.waybill.catalog.names;

import io.waybill.catalog.ClusterFormat;
import io.waybill.ledger.Rows;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.state.Definition;
import java.util.function.Function;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a table's upkeep has been handed to the catalog, by the table, a namespace above it or the catalog. No table
 * is managed before cluster format 2, since an older node would expire snapshots without telling the collector.
 */
public record Managed(Rows rows, Inherited inherited) {
    public static final String PROPERTY = "waybill.managed";

    /** For the tables of a namespace, by rows that the caller knows to be recent enough. */
    public static Managed in(Namespace namespace, Rows rows) {
        return new Managed(rows, Inherited.from(rows, namespace));
    }

    /** Whether the collector deletes the files of a table's expired snapshots. */
    public boolean collects(Definition table) {
        return isOn(inherited.get(table, PROPERTY))
                && table.metadata().propertyAsBoolean(TableProperties.GC_ENABLED, true);
    }

    /** A managed table keeps a retention unless that is switched off by name. Null if nothing is to expire. */
    public @Nullable Retention retention(Definition table) {
        return retentionBy(property -> inherited.get(table, property));
    }

    /** Whether a table that sets nothing itself has a retention. */
    public boolean passesOnRetention() {
        return retentionBy(inherited::get) != null;
    }

    private @Nullable Retention retentionBy(Function<String, @Nullable String> properties) {
        return Retention.of(properties, isOn(properties.apply(PROPERTY)));
    }

    private boolean isOn(@Nullable String value) {
        return Boolean.parseBoolean(value) && ClusterFormat.inForce(rows) >= 2;
    }
}
