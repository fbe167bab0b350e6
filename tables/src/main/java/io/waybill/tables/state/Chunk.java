package io.waybill.tables.state;

import io.waybill.tables.gzip.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Neighbouring entries, joined by commas. A full chunk is compressed once and then shared by every later version. */
record Chunk(long[] ordinals, long[] snapshotIds, int[] ends, Segment segment) {
    static final int FULL_BYTES = 8192;

    static Chunk of(List<Entry> entries) {
        long[] ordinals = new long[entries.size()];
        long[] snapshotIds = new long[entries.size()];
        int[] ends = new int[entries.size()];
        ByteBuffer text = ByteBuffer.allocate(
                entries.stream().mapToInt(entry -> entry.json().length + 1).sum() - 1);
        for (int i = 0; i < ends.length; i++) {
            Entry entry = entries.get(i);
            if (i > 0) {
                text.put((byte) ',');
            }
            ordinals[i] = entry.ordinal();
            snapshotIds[i] = entry.snapshotId();
            ends[i] = text.put(entry.json()).position();
        }
        byte[] bytes = text.array();
        return new Chunk(
                ordinals,
                snapshotIds,
                ends,
                bytes.length < FULL_BYTES ? Segment.plain(bytes) : Segment.compressed(bytes));
    }

    int size() {
        return ordinals.length;
    }

    long weight() {
        return 160 + 20L * size() + segment.size();
    }

    List<Entry> entries() {
        byte[] text = segment.text();
        List<Entry> entries = new ArrayList<>(size());
        for (int i = 0; i < size(); i++) {
            entries.add(new Entry(
                    ordinals[i], snapshotIds[i], Arrays.copyOfRange(text, i == 0 ? 0 : ends[i - 1] + 1, ends[i])));
        }
        return entries;
    }
}
