package io.waybill.catalog.simulation;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the simulation's checks can fail. */
class PlantedBugsTest {
    @ParameterizedTest
    @EnumSource
    void aPlantedBugIsCaught(PlantedBug bug) {
        OptionalLong seed = bug.breaks.firstSeedThatBreaksIt(tried -> Simulation.run(tried, bug::plantIn));
        System.out.println(bug + " breaks " + bug.breaks + " at seed " + seed);
        assertThat(seed).isPresent();
        // Only if the seed passes without the bug was it the bug that was caught.
        Simulation.run(seed.getAsLong(), identity());
    }

    /** In random runs an unrecorded refusal shows in a lookup or a changed answer long before a copy of it lands. */
    @Test
    void aRefusalThatLandsIsCaught() {
        Simulation.direct(identity(), PlantedBugsTest::repeatARefusedAppend);

        assertThatThrownBy(() -> Simulation.direct(
                        PlantedBug.UNRECORDED_REFUSAL::plantIn, PlantedBugsTest::repeatARefusedAppend))
                .hasMessageContainingAll(Promise.REFUSAL_IS_FINAL.name(), "APPEND", "landed after", "404");
    }

    /** An append finds its table dropped. A delayed copy of it arrives once the table is back, and the file still there. */
    private static void repeatARefusedAppend(Script script) {
        Version base = script.load();
        Plan plan = script.world().planner.append(base, "main");
        Attempt append = script.appender().attempt(new Attempt.Goal(), base, plan, Intent.Assertion.NOTHING);
        script.tables().drop(Script.TABLE, false);
        script.session().resolve(append);
        script.tables().undrop(Script.TABLE);
        script.session().resolve(append);
    }
}
