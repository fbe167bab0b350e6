package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.DAY;
import static io.waybill.ledger.store.Driver.EPOCH;
import static io.waybill.ledger.store.Driver.HOUR;
import static io.waybill.ledger.store.Driver.bytes;
import static io.waybill.ledger.store.Driver.edits;
import static io.waybill.ledger.store.Driver.key;
import static io.waybill.ledger.store.Driver.keyed;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Command.Claim;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The edges of the 24 hours, on the backend that erases earliest, and what expiry does to the disk. */
class ExpiryTest {
    private final Random random = new Random(1);
    private final Driver log = new Driver(Replica.inMemory());

    @Test
    void anUnseenKeyIsAcceptedUntilItIsADayOld() {
        assertThat(log.apply(keyed(key(EPOCH - DAY + 1, random)))).isEqualTo(new Verdict.Applied());
        assertThat(log.apply(keyed(key(EPOCH - DAY, random)))).isEqualTo(new Verdict.Expired());
    }

    @ParameterizedTest
    @ValueSource(longs = {-2 * DAY, -HOUR, 0, HOUR / 2 - 1, HOUR / 2, DAY - 1})
    void aRecordAnswersForADayFromItsDecisionAndThenTheKeyIsRefusedForGood(long ageWhenDecided) {
        Command command = keyed(key(EPOCH - ageWhenDecided, random));
        assertThat(log.apply(command)).isEqualTo(new Verdict.Applied());

        log.tickTo(EPOCH + DAY - 1);
        assertThat(log.apply(command)).isInstanceOf(Verdict.Duplicate.class);
        assertThat(log.replica.record(command.claim().key()).decidedAtMillis()).isEqualTo(EPOCH);

        for (long time = EPOCH + DAY; time < EPOCH + 5 * DAY; time += HOUR / 6) {
            log.tickTo(time);
            assertThat(log.apply(command)).isEqualTo(new Verdict.Expired());
            assertThat(log.replica.record(command.claim().key())).isNull();
        }
    }

    @Test
    void timeNeverStepsBack() {
        log.tickTo(EPOCH);
        log.now = EPOCH - 2 * DAY;
        assertThat(log.apply(keyed(key(EPOCH - DAY, random)))).isEqualTo(new Verdict.Expired());
        assertThat(log.replica.timeMillis()).isEqualTo(EPOCH);
    }

    @Test
    void theNewestNoteAnswersForADay() {
        log.apply(edits(new Edit.Note(bytes("file"), bytes("first"))));
        log.now += 9 * HOUR;
        log.apply(edits(new Edit.Note(bytes("file"), bytes("second"))));

        log.tickTo(EPOCH + 9 * HOUR + DAY - 1);
        assertThat(log.replica.rows().note(bytes("file"))).isEqualTo(bytes("second"));
        log.tickTo(EPOCH + 9 * HOUR + DAY);
        assertThat(log.replica.rows().note(bytes("file"))).isNull();
    }

    /** Otherwise a crash would replay old entries against a store that had lost their keys' records. */
    @Test
    void nothingIsErasedUntilTheTimeThatExpiresItIsOnDisk(@TempDir Path directory) {
        KeyLoader.load(List.of(directory), 1000, n -> new KeyLoader.Decision(claim(EPOCH + n), EPOCH + n), _ -> {});
        try (Store store = Store.open(directory)) {
            Driver disk = new Driver(store);
            disk.tickTo(EPOCH + 3 * DAY);
            disk.tickTo(EPOCH + 4 * DAY);
            assertThat(store.stats().keys()).isEqualTo(1000);

            store.checkpoint(directory.resolve("checkpoint"));
            disk.tickTo(EPOCH + 5 * DAY);
            assertThat(store.stats().keyBytes()).isZero();
        }
    }

    @Test
    void diskUseLevelsOffWhileRetriesAtTheEdgeGetTheRightAnswer(@TempDir Path directory) {
        int perHour = 2000;
        List<Command> firstOfEachHour = new ArrayList<>();
        try (Store store = Store.open(directory.resolve("store"))) {
            Driver disk = new Driver(store);
            for (int hour = 0; hour < 5 * 24; hour++) {
                if (hour >= 24) {
                    disk.tickTo(EPOCH + hour * HOUR - 1);
                    assertThat(disk.apply(firstOfEachHour.get(hour - 24))).isInstanceOf(Verdict.Duplicate.class);
                    disk.tickTo(EPOCH + hour * HOUR);
                    assertThat(disk.apply(firstOfEachHour.get(hour - 24))).isEqualTo(new Verdict.Expired());
                }
                disk.now = EPOCH + hour * HOUR;
                List<Command> commands =
                        Stream.generate(() -> commit(disk.now)).limit(perHour).toList();
                firstOfEachHour.add(commands.getFirst());
                disk.apply(commands);
                store.checkpoint(directory.resolve("checkpoint-" + hour));
            }
            // Whole files go, and only once compacted. Here one holds up to eight hours; under real load, minutes.
            assertThat(store.stats().keys()).isBetween(24L * perHour, 48L * perHour);
            assertThat(store.stats().notes()).isBetween(24L * perHour, 48L * perHour);
        }
    }

    private Command commit(long now) {
        return new Command(
                claim(now - random.nextInt(1000)),
                List.of(),
                List.of(new Edit.Note(bytes(16, random), bytes(8, random))));
    }

    private Claim claim(long mintedAt) {
        UUID key = key(mintedAt, random);
        return new Claim(key, random.nextLong(), bytes(37, random));
    }
}
