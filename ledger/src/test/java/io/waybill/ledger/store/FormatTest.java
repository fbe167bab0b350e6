package io.waybill.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Packer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An earlier release must refuse a store that this one has run on, even if this one then crashed. */
class FormatTest {
    @TempDir
    Path root;

    @Test
    void theFormatIsRaisedOnDiskAndThePositionKept() {
        writeFormat(3, root.resolve("store"));
        try (Store store = Store.open(root.resolve("store"))) {
            store.raiseFormat();
            assertThat(formatOnDisk(root.resolve("store"))).isEqualTo(5);
            assertThat(store.appliedIndex()).isEqualTo(7);
        }
    }

    @Test
    void aCheckpointOfAnEarlierReleaseDoesNotLowerIt() {
        writeFormat(3, root.resolve("old"));
        try (Store old = Store.open(root.resolve("old"));
                Store store = Store.open(root.resolve("store"))) {
            old.checkpoint(root.resolve("checkpoint"));
            store.install(root.resolve("checkpoint"));
            assertThat(formatOnDisk(root.resolve("store"))).isEqualTo(5);
            assertThat(store.appliedIndex()).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void aBackupFromBeforeEarlyKeysWereListedLosesAllThatItMayHaveAccepted(int format, boolean lost) {
        writeFormat(format, root.resolve("old"));
        try (Store old = Store.open(root.resolve("old"))) {
            Backups.save(old, root.resolve("backup"));
        }
        Backups.restore(root.resolve("backup"), root.resolve("store"));
        try (Database database = Database.open(root.resolve("store/current"), true)) {
            Position begun = Position.of(database).losingKeysUntil(5).after(new Entry(1, 2000, ByteBuffer.allocate(0)));
            assertThat(begun.restoredAtMillis()).isEqualTo(2000);
            assertThat(begun.mayHaveLost(2000 + 299_000)).isEqualTo(lost);
            assertThat(begun.after(new Entry(2, 9000, ByteBuffer.allocate(0))).mayHaveLost(2000 + 301_000))
                    .isFalse();
        }
    }

    private static void writeFormat(int format, Path store) {
        Store.open(store).close();
        try (Database database = Database.open(store.resolve("current"), false)) {
            Batch batch = new Batch();
            batch.put(
                    Space.POSITION,
                    Position.KEY,
                    new Packer()
                            .tag(format)
                            .number(7)
                            .number(1000)
                            .number(0)
                            .number(0)
                            .pack());
            database.write(batch);
        }
    }

    /** A second reader sees only what was flushed. */
    private static int formatOnDisk(Path store) {
        try (Database database = Database.open(store.resolve("current"), true)) {
            return database.get(Space.POSITION, Position.KEY)[0];
        }
    }
}
