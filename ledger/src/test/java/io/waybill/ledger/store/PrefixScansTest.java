package io.waybill.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The filters by prefix hide no row from any scan, whichever files the rows are in. */
class PrefixScansTest {
    private final Random random = new Random(1);

    @Test
    void everyScanFindsAllOfItsRows(@TempDir Path directory) {
        NavigableSet<byte[]> model = new TreeSet<>(Arrays::compareUnsigned);
        try (Database database = Database.open(directory, false)) {
            for (int file = 0; file < 12; file++) {
                Batch batch = new Batch();
                for (int i = 0; i < 300; i++) {
                    byte[] key = key();
                    batch.put(Space.ROWS, key, key);
                    model.add(key);
                }
                byte[] from = key();
                byte[] to = endOf(from);
                batch.deleteRange(Space.ROWS, from, to);
                model.subSet(from, to).clear();
                database.write(batch);

                compare(database, model);
                database.flush();
                compare(database, model);
            }
        }
    }

    /** A large file's filter is in pieces, and a table's rows may lie in two of them. */
    @Test
    void aScanFromBetweenAnyTwoRowsOfALargeFileFindsTheSecond(@TempDir Path directory) {
        try (Database database = Database.open(directory, false)) {
            Batch batch = new Batch();
            IntStream.range(0, 5000)
                    .forEach(table -> IntStream.range(0, 20)
                            .forEach(row -> batch.put(Space.ROWS, keyOf(table, 2 * row + 1), new byte[100])));
            database.write(batch);
            database.flush();

            List<byte[]> found = new ArrayList<>();
            IntStream.range(0, 5000)
                    .forEach(table -> IntStream.range(0, 20)
                            .forEach(row -> database.scan(
                                    Space.ROWS,
                                    keyOf(table, 2 * row),
                                    keyOf(table, 2 * row + 2),
                                    (key, _) -> found.add(key))));

            assertThat(found.size()).isEqualTo(100_000);
        }
    }

    private static byte[] keyOf(int table, int row) {
        return ByteBuffer.allocate(6)
                .put((byte) 't')
                .putInt(table)
                .put((byte) row)
                .array();
    }

    private void compare(Database database, NavigableSet<byte[]> model) {
        for (int i = 0; i < 500; i++) {
            byte[] from = key();
            byte[] to = endOf(from);
            List<String> found = new ArrayList<>();
            database.scan(
                    Space.ROWS, from, to, (key, _) -> found.add(HexFormat.of().formatHex(key)));
            assertThat(found)
                    .isEqualTo(model.subSet(from, to).stream()
                            .map(HexFormat.of()::formatHex)
                            .toList());
        }
    }

    /** Shorter than the prefix, as long, or longer. */
    private byte[] key() {
        byte[] key = new byte[random.nextInt(3, Tuning.PREFIX_BYTES + 3)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) random.nextInt(5);
        }
        return key;
    }

    private static byte[] endOf(byte[] prefix) {
        byte[] end = prefix.clone();
        end[end.length - 1]++;
        return end;
    }
}
