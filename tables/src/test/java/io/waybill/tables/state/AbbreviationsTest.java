package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Packer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AbbreviationsTest {
    @Test
    void whateverAWriterPutsInASummaryComesBack() {
        Random random = new Random(1);
        List<String> parts = List.of("\"", "\\", "\u0001", "append", "summary", "total-records", "é", "\ud800");
        for (long id = 1; id < 5000; id++) {
            Map<String, String> summary = new HashMap<>();
            for (int fields = random.nextInt(4); fields > 0; fields--) {
                summary.put(someOf(parts, random), someOf(parts, random));
            }
            byte[] json = new SnapshotInfo(id, null, id, 0, summary, "s3://b/l", 0, null, null, null).json();

            byte[] stored = Abbreviations.shorten(json, new Packer()).pack();

            assertThat(stored.length).isLessThan(json.length);
            assertThat(Abbreviations.expand(stored, 0)).isEqualTo(json);
            assertThat(Abbreviations.expand(json, 0)).isEqualTo(json);
        }
    }

    /** Stored rows would change their meaning. */
    @Test
    void noNameLosesItsPlace() {
        Packer all = new Packer();
        IntStream.range(0, 66).forEach(place -> all.tag(1).tag(place));

        assertThat(new String(Abbreviations.expand(all.pack(), 0), UTF_8).hashCode())
                .isEqualTo(-2013403682);
    }

    private static String someOf(List<String> parts, Random random) {
        return Stream.generate(() -> parts.get(random.nextInt(parts.size())))
                .limit(random.nextInt(4))
                .collect(Collectors.joining());
    }
}
