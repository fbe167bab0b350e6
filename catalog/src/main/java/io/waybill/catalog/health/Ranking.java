package io.waybill.catalog.health;

import io.waybill.protocol.Finding;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/** Tables with their health, the worst first and the healthy ones last. */
public record Ranking(List<TableHealth> tables) {
    static Ranking of(Stream<TableHealth> tables) {
        return new Ranking(tables.sorted(TableHealth.WORST_FIRST).toList());
    }

    public Ranking only(Predicate<TableIdentifier> names) {
        return new Ranking(
                tables.stream().filter(table -> names.test(table.name())).toList());
    }

    /** How many tables have a finding. */
    public long count(Finding finding) {
        return tables.stream()
                .filter(table -> table.findings().containsKey(finding))
                .count();
    }

    /** The highest score that a table has for a finding, or 0. */
    public double worstScore(Finding finding) {
        return tables.stream()
                .mapToDouble(table -> table.findings().getOrDefault(finding, 0.0))
                .max()
                .orElse(0);
    }
}
