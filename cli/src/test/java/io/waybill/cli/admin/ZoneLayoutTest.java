package io.waybill.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is written as its zone and a number. A capital votes, zone x is none, and a node with a ! is dead. */
class ZoneLayoutTest {
    @ParameterizedTest
    @ValueSource(strings = {"X1 X2 X3 x4", "A1 B1 C1", "A1 A2 B1 B2 C1", "A1 B1 C1 a2 b2"})
    void aSoundLayoutOrOneWithoutZonesHasNoWarning(String nodes) {
        assertThat(layout(nodes).warnings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "A1 A2 B1 c1, zone a would leave 1 of 3 voters",
        "A1 A2 B1 C1, zone a would leave 2 of 4 voters",
        "A1 B1 C1 a2 a3, zone a would leave 2 of 5 nodes",
        "A1 B1 X1, No zone is known for X1"
    })
    void aLayoutThatCannotLoseAZoneIsWarnedOf(String nodes, String warning) {
        assertThat(layout(nodes).warnings()).singleElement().asString().contains(warning);
    }

    @ParameterizedTest
    @CsvSource({
        "A1! B1 C1 b2 a2! a3 c2, a3",
        "A1! A2 B1 a3 b2 c1, c1",
        "A1! A2 B1 B2 C1 c2 a3, a3",
        "A1! A2 B1 B2 C1 b3 c2, c2",
        "X1! X2 X3 x4, x4"
    })
    void aVoteGoesWhereItLeavesTheVotersMostSpread(String nodes, String successor) {
        assertThat(layout(nodes).successorOf(nodes.substring(0, 2))).isEqualTo(successor);
    }

    @ParameterizedTest
    @CsvSource({"A1! B1 C1 a2! b2 x1, without crowding", "A1! A2 B1 C1 a3, cut short", "a2! A1 B1 C1 a3, does not vote"
    })
    void noSuccessorIsChosenWhereThatCouldDoHarm(String nodes, String reason) {
        assertThatThrownBy(() -> layout(nodes).successorOf(nodes.substring(0, 2)))
                .hasMessageContaining(reason);
    }

    private static ZoneLayout layout(String nodes) {
        return new ZoneLayout(Stream.of(nodes.split(" "))
                .map(node -> new ZoneLayout.Node(
                        node.substring(0, 2),
                        node.substring(0, 1).toLowerCase(Locale.ROOT).replace("x", ""),
                        Character.isUpperCase(node.charAt(0)),
                        !node.endsWith("!"),
                        100))
                .toList());
    }
}
