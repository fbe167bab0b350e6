package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.tables.gzip.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryListTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsLikeAPlainListHoweverItsChunksWereCutAndJoined(int seed) {
        Random random = new Random(seed);
        HistoryList list = HistoryList.EMPTY;
        List<Entry> model = new ArrayList<>();
        long next = 0;
        for (int step = 0; step < 400; step++) {
            long some = random.nextLong(next + 1);
            switch (random.nextInt(30)) {
                case 0 -> {
                    list = list.from(some, 0);
                    model.removeIf(entry -> entry.ordinal() < some);
                }
                case 1, 2 -> {
                    list = list.minus(List.of(some));
                    model.removeIf(entry -> entry.ordinal() == some);
                }
                default -> {
                    List<Entry> more = entries(next, random.nextInt(40) == 0 ? 200 : 1, random);
                    list = list.plus(more);
                    model.addAll(more);
                    next += more.size();
                }
            }
            assertHolds(list, model);
            assertHolds(
                    list.before(some),
                    model.stream().filter(it -> it.ordinal() < some).toList());
            assertHolds(
                    list.named(Set.of(some)),
                    model.stream().filter(it -> it.ordinal() == some).toList());
            assertThat(list.surelyLacks(some)).isEqualTo(model.stream().noneMatch(it -> it.snapshotId() == some));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 700})
    void staysNearTheSizeOfOneGzipStreamWhileItsFrontExpires(int kept) {
        Random random = new Random(kept);
        String shape = random.longs(30).mapToObj(Long::toHexString).collect(joining("\",\""));
        HistoryList list = HistoryList.EMPTY;
        for (long n = 0; n < 3L * kept; n++) {
            byte[] json = (n + shape + random.nextLong() + shape + random.nextLong()).getBytes(UTF_8);
            list = list.plus(List.of(new Entry(n, n, json))).from(n + 1 - kept, 0);
        }
        List<Segment> rendered = new ArrayList<>();
        list.renderTo(rendered);
        assertThat(Segment.gzip(rendered).length())
                .isLessThan(Segment.compressed(Segment.join(rendered).bytes()).size() * 4L / 3);
    }

    @Test
    void aVersionCompressesOnlyTheEntryThatItAdds() {
        HistoryList list = HistoryList.sealed(entries(0, 10, new Random(1)).stream());
        byte[] earlier = {};
        for (long n = 10; n < 20; n++) {
            // As in a full log, which loses an entry for each that it gains.
            list = list.plus(List.of(LogPage.snapshotEntry(n, n, n))).minus(List.of(n < 15 ? n - 10 : -1));
            List<Segment> rendered = new ArrayList<>();
            list.renderTo(rendered);
            byte[] tail = Segment.join(rendered).chunks().getLast();

            assertThat(Arrays.copyOf(tail, earlier.length)).isEqualTo(earlier);
            earlier = tail;
        }
    }

    private static List<Entry> entries(long first, int count, Random random) {
        return LongStream.range(first, first + count)
                .mapToObj(n -> {
                    int length = random.nextInt(200) == 0 ? 70_000 : random.nextInt(1500);
                    // Alike but not equal, so that a chunk after the wrong neighbour would read differently.
                    String words = ("word" + random.nextInt(4)).repeat(length / 5);
                    return new Entry(n, n, (n + words).getBytes(UTF_8));
                })
                .toList();
    }

    private static void assertHolds(HistoryList list, List<Entry> expected) {
        List<Segment> rendered = new ArrayList<>();
        list.renderTo(rendered);
        assertThat(list.size()).isEqualTo(expected.size());
        String text = expected.stream().map(it -> new String(it.json(), UTF_8)).collect(joining(","));
        assertThat(new String(Segment.join(rendered).bytes(), UTF_8)).isEqualTo(text);
        assertThat(gunzip(Segment.gzip(rendered).bytes())).isEqualTo(text);
    }

    private static String gunzip(byte[] file) {
        return new String(MetadataFiles.text("list", file), UTF_8);
    }
}
