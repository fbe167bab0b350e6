package io.waybill.harness.demo;

import static org.apache.iceberg.types.Types.NestedField.required;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;

/** The tables that the demo's engines share. */
final class Freight {
    static final String SCANS = "scans";
    static final String SHIPMENTS = "shipments";
    static final String FEATURES = "features";
    static final List<String> TABLES = List.of(SCANS, SHIPMENTS, FEATURES);

    static final Schema SCHEMA = new Schema(
            required(1, "batch", Types.StringType.get()),
            required(2, "line", Types.IntegerType.get()),
            required(3, "depot", Types.StringType.get()),
            required(4, "grams", Types.LongType.get()));

    private static final Namespace NAMESPACE = Namespace.of("freight");

    private Freight() {}

    /** Iceberg's own client, told nothing but the catalog's address. */
    static RESTCatalog connect(URI uri) {
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("demo", Map.of("uri", uri.toString()));
        return catalog;
    }

    static TableIdentifier table(String name) {
        return TableIdentifier.of(NAMESPACE, name);
    }

    /** The catalog may rebase appends to scans. Commits to the other two are strict, and take turns. */
    static void create(RESTCatalog catalog) {
        catalog.createNamespace(NAMESPACE);
        for (String name : TABLES) {
            catalog.buildTable(table(name), SCHEMA)
                    .withProperty("waybill.rebase.enabled", Boolean.toString(name.equals(SCANS)))
                    .withProperty("waybill.rebase.no-merges", "true")
                    .withProperty("waybill.rebase.no-overwrites", "true")
                    .withProperty("waybill.managed", "true")
                    .create();
        }
    }
}
