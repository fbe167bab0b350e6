package io.waybill.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A model of eight loops, whose clients keep their connections until they are asked to reconnect. */
class LoopPackingTest {
    private static final long PERIOD = LoopPacking.PERIOD.toNanos();
    private static final int CLIENTS = 400;

    private long now;
    private int newcomersInAPeriod;
    private final LoopPacking packing = new LoopPacking(() -> now);
    private final List<LoopPacking.Loop> loops =
            Stream.generate(packing::add).limit(8).toList();
    private final long[] cpuNanos = new long[8];
    private final List<LoopPacking.Loop> connections = new ArrayList<>();

    @Test
    void aCrowdIsSpreadAtOnceAndThenGathersOnOneLoop() {
        connect();
        assertThat(loads(1)).allMatch(share -> share > 0.1);

        run(0.25, 15);
        assertThat(loads(1).getFirst()).isEqualTo(1);
    }

    @Test
    void whenTheLoadGrowsNoLoopStaysFull() {
        connect();
        run(0.25, 15);

        run(2.5, 3);
        assertThat(loads(2.5)).allMatch(load -> load <= 0.75);
    }

    @Test
    void aSteadyLoadMovesNoConnection() {
        connect();
        for (double cores : new double[] {0.1, 0.5, 1, 2, 4, 20}) {
            run(cores, 30);
            assertThat(run(cores, 10)).as("Moves at %s cores", cores).isZero();
        }
    }

    @Test
    void nobodyIsMovedToSaveALoopWhileClientsOpenManyConnections() {
        connect();
        newcomersInAPeriod = 10;

        assertThat(run(0.25, 5)).isZero();
    }

    @Test
    void aFullLoopGoesByItsConnectionsThatAreUsed() {
        LoopPacking.Loop full = loops.getFirst();
        for (int period = 0; period < 300; period++) {
            IntStream.range(0, 10).forEach(_ -> assertThat(packing.choose()).isEqualTo(full));
            now += PERIOD;
            loops.forEach(loop -> loop.sample(0));
        }

        long moved = 0;
        for (int period = 1; period <= 5; period++) {
            now += PERIOD;
            loops.subList(1, 8).forEach(loop -> loop.sample(0));
            full.sample(period * PERIOD);
            moved = IntStream.range(0, 300)
                    .filter(_ -> full.shouldMoveAfterRequest())
                    .count();
        }

        assertThat(moved).as("of 300 requests on 3,000 connections").isEqualTo(30);
    }

    @Test
    void aLoopThatStandsStillGetsNoNewConnection() {
        assertThat(packing.choose().index).isZero();

        for (int period = 0; period < 3; period++) {
            now += PERIOD;
            loops.subList(1, 8).forEach(loop -> loop.sample(0));
        }
        assertThat(packing.choose().index).isOne();
    }

    private void connect() {
        Stream.generate(packing::choose).limit(CLIENTS).forEach(connections::add);
    }

    /** Each client sends a request in each period. Returns how many reconnected. */
    private int run(double cores, int seconds) {
        int moves = 0;
        for (long end = now + seconds * 1_000_000_000L; now < end; ) {
            List<Double> loads = loads(cores);
            IntStream.range(0, newcomersInAPeriod).forEach(_ -> packing.choose().closed());
            now += PERIOD;
            for (LoopPacking.Loop loop : loops) {
                cpuNanos[loop.index] += (long) (Math.min(1, loads.get(loop.index)) * PERIOD);
                loop.sample(cpuNanos[loop.index]);
            }
            for (int client = 0; client < CLIENTS; client++) {
                if (connections.get(client).shouldMoveAfterRequest()) {
                    connections.get(client).closed();
                    connections.set(client, packing.choose());
                    moves++;
                }
            }
        }
        return moves;
    }

    private List<Double> loads(double cores) {
        return IntStream.range(0, 8)
                .mapToObj(index -> cores
                        * connections.stream().filter(it -> it.index == index).count()
                        / CLIENTS)
                .toList();
    }
}
