package io.waybill.harness.bench.check;

import io.waybill.harness.bench.check.TableCheck.Deed;
import io.waybill.harness.bench.workload.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Finds loads that missed what another process had already been told. Each process checks its own as it goes. */
final class StaleLoads {
    private StaleLoads() {}

    /** @param skewMicros how far the processes' clocks may differ */
    static void find(List<Deed> deeds, long skewMicros, Consumer<String> report) {
        List<Deed> told = deeds.stream()
                .filter(deed -> deed.event().done())
                .sorted(Comparator.comparingLong(deed -> deed.event().endedMicros()))
                .toList();
        List<Deed> loads = told.stream()
                .filter(deed -> deed.operation() == Operation.LOAD)
                .sorted(Comparator.comparingLong(deed -> deed.event().startedMicros()))
                .toList();
        int next = 0;
        int newest = -1;
        for (Deed load : loads) {
            for (;
                    told.get(next).event().endedMicros() + skewMicros
                            < load.event().startedMicros();
                    next++) {
                newest = newest < 0 || reached(told.get(next)) > reached(told.get(newest)) ? next : newest;
            }
            if (newest >= 0 && told.get(newest).shard() != load.shard() && reached(told.get(newest)) > reached(load)) {
                report.accept(load + " showed sequence " + reached(load) + " after " + told.get(newest) + " had "
                        + reached(told.get(newest)));
            }
        }
    }

    private static long reached(Deed deed) {
        return Math.max(deed.effect().seen(), deed.effect().sequence());
    }
}
