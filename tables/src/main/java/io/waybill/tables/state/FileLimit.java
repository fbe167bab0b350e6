package io.waybill.tables.state;

import com.google.common.primitives.Bytes;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Reservation;
import java.util.List;
import java.util.function.Function;

/** How much history fits in a metadata file, and so in a standard reply. */
final class FileLimit {
    private static final int MAX_SNAPSHOTS = 2_000_000;

    /** Storage takes 256 MiB. The rest is for the fields that are not counted. */
    static final long MAX_BYTES = 240L << 20;

    /** A history with less text than this is far from the limit, and not worth a sample. */
    private static final long MIN_SAMPLED_BYTES = 2 << 20;

    private static final int SAMPLE_BYTES = 32 << 10;
    private static final int SAMPLED_VERSIONS = 64;

    private FileLimit() {}

    /** Reads the history, unless its length alone gives the answer. All nodes give the same, whatever their memory. */
    static boolean fits(Definition table, Function<ListKind, HistoryList> lists) {
        return lists.apply(ListKind.SNAPSHOTS).size() <= MAX_SNAPSHOTS && bytes(table, lists) <= MAX_BYTES;
    }

    /** Those of its definition and its lists, or else some number above the limit. */
    static long bytes(Definition table, Function<ListKind, HistoryList> lists) {
        long bytes = 0;
        boolean compressed = table.compressesFiles();
        for (Segment field : table.fields()) {
            bytes += compressed ? field.size() : field.length();
        }
        for (ListKind kind : ListKind.values()) {
            bytes += lists.apply(kind).bytes(compressed);
        }
        return bytes;
    }

    /** Whether the work at hand could hold a history that {@link #fits}, with some room to spare. */
    static boolean fitsInMemory(Function<ListKind, HistoryList> lists) {
        long weight = 0;
        for (ListKind kind : ListKind.ALL) {
            weight += lists.apply(kind).weightToRead();
        }
        return weight <= Reservation.limit() / 8 * 7;
    }

    /** Roughly how much of the limit a table's history takes, from a sample of each list. It is 0 for a short history. */
    static double estimatedShare(Rows rows, long tableId, Head head, boolean compressed, int bytesOfOneSnapshot) {
        long snapshots = head.sizes()[ListKind.SNAPSHOTS.ordinal()];
        if (snapshots * Math.max(1024, bytesOfOneSnapshot) < MIN_SAMPLED_BYTES) {
            return 0;
        }
        long recent = Entry.firstOrdinalOf(Math.max(0, head.version() - SAMPLED_VERSIONS));
        double bytes = 0;
        for (ListKind kind : ListKind.values()) {
            long first = head.firstOrdinals()[kind.ordinal()];
            // Writers change, so the list is taken to be like the heavier of its two ends.
            double perEntry = Math.max(
                    bytesPerEntry(kind.page(rows, tableId, head, first, Long.MAX_VALUE, SAMPLE_BYTES), compressed),
                    bytesPerEntry(
                            kind.page(rows, tableId, head, Math.max(first, recent), Long.MAX_VALUE, SAMPLE_BYTES),
                            compressed));
            bytes += perEntry * head.sizes()[kind.ordinal()];
        }
        return Math.max(bytes / MAX_BYTES, (double) snapshots / MAX_SNAPSHOTS);
    }

    private static double bytesPerEntry(List<Entry> sample, boolean compressed) {
        if (sample.isEmpty()) {
            return 0;
        }
        byte[] text = Bytes.concat(sample.stream().map(Entry::json).toArray(byte[][]::new));
        return (double) (compressed ? Segment.compressed(text).size() : text.length) / sample.size();
    }

    static Refusal exceeded() {
        return new Refusal(Problem.TOO_LARGE, """
                The table's history is too long for a metadata file, which holds %,d snapshots or %d MiB. \
                Waybill's clients can still append and read. For others, show only the newest snapshots: \
                `waybill properties --table NAMESPACE.TABLE waybill.profile=streaming`, or only `waybill.history.window=200`. \
                Or let old ones expire, with `waybill.expire.enabled=true \
                history.expire.max-snapshot-age-ms=3600000`""".formatted(MAX_SNAPSHOTS, MAX_BYTES >> 20));
    }
}
