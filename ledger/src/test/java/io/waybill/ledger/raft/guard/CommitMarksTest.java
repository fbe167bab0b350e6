package io.waybill.ledger.raft.guard;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.raft.MarkStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class CommitMarksTest {
    private static final String OWNER = "cluster/n1";

    /** Fails some writes, and keeps them to land at any later time. */
    private static final class LateStorage implements MarkStore {
        final Map<String, byte[]> stored = new ConcurrentHashMap<>();
        final List<Map.Entry<String, byte[]>> underWay = new ArrayList<>();
        final Random random = new Random(1);
        volatile double failing;
        int listings;

        @Override
        public byte[] read(String name) {
            return stored.get(name);
        }

        @Override
        public synchronized void write(String name, byte[] mark) {
            if (random.nextDouble() < failing) {
                underWay.add(Map.entry(name, mark));
                throw new IllegalStateException("No answer");
            }
            stored.put(name, mark);
        }

        synchronized void landOne() {
            if (!underWay.isEmpty()) {
                Map.Entry<String, byte[]> late = underWay.remove(random.nextInt(underWay.size()));
                stored.put(late.getKey(), late.getValue());
            }
        }

        @Override
        public List<String> list(String folder) {
            listings++;
            return stored.keySet().stream()
                    .filter(name -> name.startsWith(folder))
                    .toList();
        }

        @Override
        public void delete(String name) {
            stored.remove(name);
        }
    }

    private final LateStorage storage = new LateStorage();

    @Test
    void noConfirmedMarkIsLoweredByWritesThatLandLateOrComeFromAnEarlierLife() {
        Random random = new Random(2);
        storage.failing = 0.25;
        CommitMarks marks = CommitMarks.read(storage, OWNER);
        LogId confirmed = new LogId();
        for (int index = 1; index < 2000; index++) {
            LogId entry = new LogId(index, 1);
            confirmed = marks.write(entry) ? entry : confirmed;
            if (random.nextBoolean()) {
                storage.landOne();
            }

            CommitMarks restarted = CommitMarks.read(storage, OWNER);
            assertThat(restarted.highest()).isBetween(confirmed, entry);
            marks = random.nextInt(3) == 0 ? restarted : marks;
        }
    }

    @Test
    void marksOfTheLastReleaseCountAndAreListedOnlyUntilANewOneCoversThem() {
        storage.write("pledges/" + OWNER + "/3-90", Marks.packEntry(new LogId(90, 3)));
        storage.write("pledges/" + OWNER + "/4-100", Marks.packEntry(new LogId(100, 4)));
        CommitMarks upgraded = CommitMarks.read(storage, OWNER);
        assertThat(upgraded.highest()).isEqualTo(new LogId(100, 4));

        assertThat(upgraded.write(new LogId(95, 4))).isTrue();

        assertThat(CommitMarks.read(storage, OWNER).highest()).isEqualTo(new LogId(100, 4));
        assertThat(storage.listings).isOne();
    }
}
