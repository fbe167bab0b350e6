package io.waybill.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that random runs find real bugs, by taking the fixes of some out of the product. */
class OldBugsTest {
    /** Runs in the class loader that lacks the fix, so it shares only the JDK's types with its caller. */
    public static final class Search {
        private Search() {}

        public static OptionalLong firstSeed(String name) {
            OldBug bug = OldBug.valueOf(name);
            return bug.breaks.firstSeedThatBreaksIt(seed -> Simulation.run(seed, bug.themes()));
        }
    }

    @ParameterizedTest
    @EnumSource
    void anOldBugIsFoundOnceItsFixIsTakenOut(OldBug bug) throws ReflectiveOperationException {
        Class<?> search = new WithoutMethod(bug.owner, bug.method).loadClass(Search.class.getName());

        Object seed = search.getMethod("firstSeed", String.class).invoke(null, bug.name());

        System.out.println(bug + " breaks " + bug.breaks + " at seed " + seed);
        assertThat((OptionalLong) seed).isPresent();
    }
}
