package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.DAY;
import static io.waybill.ledger.store.Driver.EPOCH;
import static io.waybill.ledger.store.Driver.HOUR;
import static io.waybill.ledger.store.Driver.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Feed;
import io.waybill.ledger.Rows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedTest {
    private final Random random = new Random(1);
    private final List<byte[]> applied = new ArrayList<>();

    @Test
    void replicasHoldTheAppliedValuesAlikeHoweverTheyBatchedRestartedOrWereFilled(@TempDir Path dir) {
        List<List<Entry>> log =
                LongStream.rangeClosed(1, 200).mapToObj(this::round).toList();
        Replica oneByOne = Replica.inMemory();
        log.forEach(oneByOne::apply);
        try (Store source = Store.open(dir.resolve("source"))) {
            source.apply(flat(log.subList(0, 120)));
            source.checkpoint(dir.resolve("checkpoint"));
        }

        try (Store restarted = Store.open(dir.resolve("source"));
                Store filled = Store.open(dir.resolve("filled"))) {
            restarted.apply(flat(log));
            filled.apply(flat(log.subList(0, 7)));
            filled.install(dir.resolve("checkpoint"));
            log.subList(100, 200).forEach(filled::apply);

            for (Replica replica : List.of(oneByOne, restarted, filled)) {
                assertThat(values(replica.rows())).containsExactlyElementsOf(applied);
                assertThat(replica.digest().join()).isEqualTo(oneByOne.digest().join());
            }
        }
    }

    @Test
    void aBlockLastsADayAndItsNumberIsNeverUsedAgain() {
        Driver log = new Driver(Replica.inMemory());
        Rows rows = log.replica.rows();
        for (int hour = 0; hour < 10; hour++) {
            log.now = EPOCH + hour * HOUR;
            log.apply(Driver.edits(new Edit.Append(bytes("value"))));
        }

        log.tickTo(EPOCH + DAY - 1);
        assertThat(Feed.firstSince(rows, 0)).isEqualTo(1);
        assertThat(Feed.firstSince(rows, EPOCH + 3 * HOUR)).isEqualTo(4);
        log.tickTo(EPOCH + DAY + 5 * HOUR);
        assertThat(Feed.firstSince(rows, 0)).isEqualTo(7);
        log.tickTo(EPOCH + 3 * DAY);
        log.apply(Driver.edits(new Edit.Append(bytes("late"))));
        assertThat(Feed.firstSince(rows, 0))
                .isEqualTo(11)
                .isEqualTo(Feed.head(rows).number());
    }

    /** Some commands are stale, some come twice, and some fill a block. The rounds span several periods of notes. */
    private List<Entry> round(long index) {
        List<Command> commands = new ArrayList<>(List.of(Driver.edits()));
        long time = EPOCH + index * HOUR / 20;
        for (int left = random.nextInt(6); left > 0; left--) {
            byte[] value = bytes(random.nextInt(20) == 0 ? 40_000 : 50, random);
            Command command = Driver.keyed(Driver.key(time, random), new Edit.Append(value));
            int kind = random.nextInt(4);
            if (kind == 0) {
                commands.add(new Command(null, List.of(new Condition.StartsWith(value, value)), command.edits()));
            } else {
                commands.addAll(kind == 1 ? List.of(command, command) : List.of(command));
                applied.add(value);
            }
        }
        return commands.stream()
                .map(command -> Driver.entry(index, time, command))
                .toList();
    }

    private static List<Entry> flat(List<List<Entry>> rounds) {
        return rounds.stream().flatMap(List::stream).toList();
    }

    private static List<byte[]> values(Rows rows) {
        return LongStream.rangeClosed(1, Feed.head(rows).number())
                .mapToObj(number -> Feed.block(rows, number).values())
                .flatMap(List::stream)
                .toList();
    }
}
