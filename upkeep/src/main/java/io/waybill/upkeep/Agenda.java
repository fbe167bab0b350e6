package io.waybill.upkeep;

import io.waybill.client.Connection;
import io.waybill.client.WaybillCatalog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.catalog.TableIdentifier;

/** The tables that the catalog has ranked, in every warehouse. A warehouse has a client only while it has some. */
final class Agenda implements Closeable {
    /** The warehouse of the process's own client, if that names one. */
    private static final String OWN = "";

    private static final String FIRST = "default";

    private final Upkeep.Settings settings;
    private final Consumer<String> report;
    private final Connection connection;
    private final WaybillCatalog own;
    private final Map<String, Warehouse> warehouses = new LinkedHashMap<>();

    /** @param errands in the order of the ranking that first had each */
    private record Warehouse(WaybillCatalog catalog, Map<TableIdentifier, Errand> errands) {}

    Agenda(Upkeep.Settings settings, Consumer<String> report) {
        this.settings = settings;
        this.report = report;
        this.connection = Connection.open(settings.client());
        this.own = open(OWN);
    }

    List<Errand> errands() {
        return warehouses.values().stream()
                .flatMap(warehouse -> warehouse.errands.values().stream())
                .toList();
    }

    /** Returns false if a warehouse could not be ranked. Errands that are in hand stay. */
    boolean rank(Predicate<Errand> isInHand) {
        List<String> due = settings.client().containsKey(CatalogProperties.WAREHOUSE_LOCATION)
                ? List.of(OWN)
                : own.warehousesDueForUpkeep(settings.namespace());
        boolean isWhole = true;
        for (String name : due) {
            try {
                rank(name, isInHand);
            } catch (RuntimeException e) {
                report.accept("The warehouse %s gave no ranking. %s".formatted(name, e.getMessage()));
                isWhole = false;
            }
        }
        for (String name : List.copyOf(warehouses.keySet())) {
            Warehouse warehouse = warehouses.get(name);
            if (warehouse != null
                    && !due.contains(name)
                    && warehouse.errands.values().stream().noneMatch(isInHand)) {
                warehouses.remove(name);
                close(warehouse);
            }
        }
        return isWhole;
    }

    @Override
    public void close() throws IOException {
        try (connection;
                own) {
            warehouses.values().forEach(Agenda::close);
        }
    }

    private void rank(String name, Predicate<Errand> isInHand) {
        Warehouse warehouse = warehouses.computeIfAbsent(name, _ -> new Warehouse(open(name), new LinkedHashMap<>()));
        List<TableIdentifier> due = warehouse.catalog.tablesDueForUpkeep(settings.namespace());
        Set<TableIdentifier> wanted = Set.copyOf(due);
        warehouse.errands.entrySet().removeIf(it -> !wanted.contains(it.getKey()) && !isInHand.test(it.getValue()));
        String place = name.equals(OWN) || name.equals(FIRST) ? "" : name + "/";
        for (TableIdentifier table : due) {
            warehouse.errands.computeIfAbsent(
                    table,
                    _ -> new Errand(warehouse.catalog, table, line -> report.accept(place + table + ": " + line)));
        }
    }

    private WaybillCatalog open(String warehouse) {
        Map<String, String> properties = new HashMap<>();
        // A round reads its table's manifests for its plan, and twice more while statements wait for its commit.
        properties.put(CatalogProperties.IO_MANIFEST_CACHE_ENABLED, "true");
        properties.put(CatalogProperties.IO_MANIFEST_CACHE_MAX_TOTAL_BYTES, Integer.toString(32 << 20));
        properties.putAll(settings.client());
        if (!warehouse.equals(OWN)) {
            properties.put(CatalogProperties.WAREHOUSE_LOCATION, warehouse);
        }
        return settings.builders().get().connection(connection).build("upkeep", properties);
    }

    private static void close(Warehouse warehouse) {
        try {
            warehouse.catalog.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
