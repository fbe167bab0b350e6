package io.waybill.tables.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedLocationTest {
    private static final String DIRECTORY = "s3://lake/db-1/t/metadata";
    private static final long TABLE = 77;

    @Test
    void theCatalogsOwnFileTakesAFewBytes() {
        for (boolean gzip : new boolean[] {false, true}) {
            assertThat(stored(MetadataFiles.location(DIRECTORY, gzip, TABLE, 123_456, (1L << 49) - 1)))
                    .hasSize(11);
        }
    }

    @Test
    void anyNameComesBackAsItWas() {
        Random random = new Random(1);
        String alphabet = "/-+.0aAfgzé";
        for (int i = 0; i < 20_000; i++) {
            StringBuilder name = new StringBuilder(MetadataFiles.location(
                    DIRECTORY, random.nextBoolean(), TABLE + random.nextInt(2), random.nextInt(99), random.nextLong()));
            int at = random.nextInt(name.length());
            switch (random.nextInt(4)) {
                case 0 -> name.setLength(at);
                case 1 -> name.deleteCharAt(at);
                case 2 -> name.insert(at, alphabet.charAt(random.nextInt(alphabet.length())));
                default -> name.setCharAt(at, alphabet.charAt(random.nextInt(alphabet.length())));
            }
            assertThat(PackedLocation.read(new Unpacker(stored(name.toString())), DIRECTORY, TABLE))
                    .isEqualTo(name.toString());
        }
    }

    private static byte[] stored(String file) {
        Packer out = new Packer();
        PackedLocation.write(file, DIRECTORY, TABLE, out);
        return out.pack();
    }
}
