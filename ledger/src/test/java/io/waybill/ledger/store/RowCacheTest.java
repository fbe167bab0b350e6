package io.waybill.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5000})
    void followsEveryRowOfABatch(int rows, @TempDir Path directory) {
        List<byte[]> keys = IntStream.range(0, rows).mapToObj(Ints::toByteArray).toList();
        DiskBackend disk = new DiskBackend(directory);
        try {
            for (byte[] value : List.of(new byte[] {1}, new byte[] {2})) {
                Batch batch = new Batch();
                keys.forEach(key -> batch.put(Space.ROWS, key, value));
                disk.write(batch);

                assertThat(keys)
                        .allSatisfy(key -> assertThat(disk.get(Space.ROWS, key)).isEqualTo(value));
            }
        } finally {
            disk.close();
        }
    }
}
