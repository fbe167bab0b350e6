package io.waybill.catalog.simulation;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the simulation's checks can fail. Seeds are tried in order, so each commit always gives the same result. */
class PlantedBugsTest {
    @ParameterizedTest
    @EnumSource
    void aPlantedBugIsCaught(PlantedBug bug) {
        OptionalLong seed = LongStream.rangeClosed(1, 300)
                .filter(tried -> breaksItsPromise(bug, tried))
                .findFirst();
        System.out.println(bug + " breaks " + bug.breaks + " at seed " + seed);
        assertThat(seed).isPresent();
    }

    /** In random runs an unrecorded refusal shows in a lookup or a changed answer long before a copy of it lands. */
    @Test
    void aRefusalThatLandsIsCaught() {
        Simulation.direct(identity(), Client::repeatARefusedAppend);

        assertThatThrownBy(
                        () -> Simulation.direct(PlantedBug.UNRECORDED_REFUSAL::plantIn, Client::repeatARefusedAppend))
                .hasMessageContainingAll(Promise.REFUSAL_IS_FINAL.name(), "APPEND", "landed after", "404");
    }

    private static boolean breaksItsPromise(PlantedBug bug, long seed) {
        try {
            Simulation.run(seed, bug::plantIn);
            return false;
        } catch (AssertionError e) {
            return e instanceof Promise.Broken broken && broken.promise == bug.breaks;
        }
    }
}
