package io.waybill.harness.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.iceberg.FileFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Iceberg's own reader must give the same rows, with the same lineage, before and after each of upkeep's commits. The table
 * changes before each round, and again while the round waits to commit. {@code -Drounds.seeds=200} runs more.
 */
class UpkeepDifferentialTest extends WithUpkeep {
    private static final List<String[]> KEYS = List.of(
            new String[] {"id"}, new String[] {"id", "instant"}, new String[] {"text", "count", "day"}, new String[] {
                "price", "uuid", "fixed"
            });

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("rounds.first-seed", 0), Integer.getInteger("rounds.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRoundChangesARow(int seed) throws Exception {
        Random random = new Random(31L * seed);
        int version = List.of(2, 3, 2, 3, 1, 2).get(seed % 6);
        List<FileFormat> formats = new ArrayList<>(List.of(FileFormat.PARQUET, FileFormat.AVRO, FileFormat.ORC));
        Collections.rotate(formats, seed / 2);
        DrawnTable drawn =
                new DrawnTable(writer(), named("drawn"), random, version, formats.subList(0, random.nextInt(1, 4)));
        // The catalog refuses a change of spec beside equality deletes.
        boolean upserts = version > 1 && seed % 6 != 5 && seed % 12 != 1;

        for (int round = 0; round < 2; round++) {
            drawn.append(60);
            change(drawn, random, version, upserts, 6);
            drawn.append(60);
            int filesBefore = drawn.files().size();
            AtomicReference<List<String>> rows = new AtomicReference<>();

            String printed = runUpkeep(() -> {
                change(drawn, random, version, upserts, 4);
                rows.set(drawn.rows());
            });

            assertThat(printed).contains("Succeeded").doesNotContain("left alone");
            assertThat(drawn.rows()).as(printed).isNotEmpty().isEqualTo(rows.get());
            assertThat(drawn.files()).as(printed).hasSizeLessThan(filesBefore / 2);
        }
    }

    private static void change(DrawnTable drawn, Random random, int version, boolean upserts, int changes) {
        for (int i = 0; i < changes; i++) {
            int kind = random.nextInt(12);
            if (kind < 4 && version > 1) {
                drawn.deleteByPosition(random.nextInt(1, 12), random.nextBoolean());
            } else if (kind < 8 && upserts) {
                drawn.upsert(KEYS.get(random.nextInt(KEYS.size())));
            } else if (kind < 6) {
                drawn.changeSpec();
            } else if (kind < 11) {
                drawn.changeSchema();
            } else {
                drawn.append(3);
            }
        }
    }
}
