package io.waybill.server.routing;

import static io.waybill.protocol.Ownership.FULL_WEIGHT;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private static final Set<String> ALL =
            Set.of("a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "c1", "c2", "c3", "c4");
    private static final Topology ZONED = new Topology(ALL, Maps.asMap(ALL, TopologyTest::zoneOf));
    private static final List<TableIdentifier> TABLES = IntStream.range(0, 24_000)
            .mapToObj(number -> TableIdentifier.of("sales", "t" + number))
            .toList();

    @Test
    void aHealthyClusterHasTheOwnersThatAClientWithoutZonesComputes() {
        assertThat(TABLES).allMatch(table -> ZONED.ownerOf(table, ALL).equals(Ownership.ownerOf(table, ALL)));
    }

    @Test
    void aTableHasTheSameNextOwnerWhetherItsNodeOrItsZoneIsLost() {
        assertThat(TABLES).allMatch(table -> {
            String home = ZONED.ownerOf(table, ALL);
            return ZONED.ownerOf(table, without(home)).equals(ZONED.ownerOf(table, without(zoneOf(home))));
        });
    }

    @Test
    void aLostZonesTablesSpreadEvenlyAndGoWhereAClientWithoutZonesExpects() {
        Set<String> left = without("a");

        assertThat(TABLES.stream().collect(groupingBy(table -> ZONED.ownerOf(table, left), counting())))
                .hasSize(8)
                .allSatisfy((_, share) -> assertThat(share).isCloseTo(3_000, withinPercentage(6)));
        assertThat(TABLES).allMatch(table -> ZONED.ownerOf(table, left).equals(Ownership.ownerOf(table, left)));
    }

    @Test
    void aNodeThatLowersItsWeightShedsOnlyItsOwnTablesAndToTheirNextOwners() {
        assertThat(TABLES)
                .filteredOn(table -> !halvingA1(table).equals(ZONED.ownerOf(table, ALL)))
                .hasSizeBetween(700, 900)
                .allMatch(table -> ZONED.ownerOf(table, ALL).equals("a1"))
                .allMatch(table -> halvingA1(table).equals(ZONED.ownerOf(table, without("a1"))));
    }

    @Test
    void aTableStaysInItsZoneIfEveryNodeElsewhereIsCold() {
        Set<String> left = without("a1");

        assertThat(TABLES)
                .filteredOn(table -> ZONED.ownerOf(table, ALL).equals("a1"))
                .map(table -> ZONED.ownerOf(table, left, node -> node.startsWith("a") ? FULL_WEIGHT : 1))
                .filteredOn(owner -> !owner.startsWith("a"))
                .hasSizeLessThan(100);
    }

    @Test
    void withoutZonesADeadNodesTablesGoByTheHashAlone() {
        Topology plain = new Topology(ALL, Map.of());
        Set<String> left = without("a1");

        assertThat(TABLES).allMatch(table -> plain.ownerOf(table, left).equals(Ownership.ownerOf(table, left)));
    }

    @Test
    void aCallerPrefersItsZoneWhileANodeThereIsFit() {
        assertThat(ZONED.nearest("b", ALL, _ -> FULL_WEIGHT)).containsOnly("b1", "b2", "b3", "b4");
        assertThat(ZONED.nearest("b", ALL, node -> node.startsWith("b") ? 1 : FULL_WEIGHT))
                .hasSize(12);
        assertThat(ZONED.nearest("elsewhere", ALL, _ -> FULL_WEIGHT)).hasSize(12);
    }

    private static String halvingA1(TableIdentifier table) {
        return ZONED.ownerOf(table, ALL, node -> node.equals("a1") ? FULL_WEIGHT / 2 : FULL_WEIGHT);
    }

    private static Set<String> without(String nodeOrZone) {
        return Set.copyOf(Sets.filter(ALL, node -> !node.startsWith(nodeOrZone)));
    }

    private static String zoneOf(String node) {
        return node.substring(0, 1);
    }
}
