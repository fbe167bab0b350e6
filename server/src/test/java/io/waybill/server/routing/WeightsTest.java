package io.waybill.server.routing;

import static io.waybill.protocol.Ownership.FULL_WEIGHT;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waybill.protocol.Ownership;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

class WeightsTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final List<TableIdentifier> TABLES = IntStream.range(0, 25_000)
            .mapToObj(number -> TableIdentifier.of("sales", "t" + number))
            .toList();

    @Test
    void sharesFollowWeights() {
        Map<String, Long> shares = TABLES.stream()
                .collect(groupingBy(table -> Ownership.ownerOf(table, NODES, WeightsTest::halvingA), counting()));

        assertThat(shares.get("a")).isCloseTo(5_000, withinPercentage(5));
        assertThat(shares.get("b")).isCloseTo(10_000, withinPercentage(5));
    }

    @Test
    void aNodeThatLowersItsWeightMovesOnlyItsOwnTables() {
        assertThat(TABLES)
                .filteredOn(table -> !Ownership.ownerOf(table, NODES).equals("a"))
                .allMatch(table ->
                        Ownership.ownerOf(table, NODES, WeightsTest::halvingA).equals(Ownership.ownerOf(table, NODES)));
    }

    @Test
    void aNodeWithoutWeightOwnsTablesOnlyIfNoNodeHasAny() {
        assertThat(TABLES)
                .noneMatch(table -> Ownership.ownerOf(table, NODES, node -> node.equals("a") ? 0 : 1)
                        .equals("a"))
                .allMatch(table -> Ownership.ownerOf(table, NODES, _ -> 0).equals(Ownership.ownerOf(table, NODES)));
    }

    private static int halvingA(String node) {
        return node.equals("a") ? FULL_WEIGHT / 2 : FULL_WEIGHT;
    }
}
