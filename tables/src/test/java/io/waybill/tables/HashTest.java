package io.waybill.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashTest {
    /** Releases up to 0.5.0 stored Guava's hashes. */
    @Test
    void itIsTheHashThatIsStored() {
        Random random = new Random(1);
        for (int length = 0; length < 200; length++) {
            byte[] bytes = new byte[length];
            random.nextBytes(bytes);
            HashCode stored = Hashing.murmur3_128().hashBytes(bytes);
            ByteBuffer halves = ByteBuffer.wrap(stored.asBytes());
            Hash hash = Hash.of(bytes);
            assertThat(List.of(hash.first(), hash.high(), hash.low()))
                    .containsExactly(stored.asLong(), halves.getLong(), halves.getLong());
        }
    }
}
