package io.waybill.tables.cleanup;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The files whose deletion may still be on its way: storage did not answer it, or its node has not been heard of since
 * its locks ran out. Storage may carry out such a request however late it comes, so no table gains these files.
 */
public final class UnfinishedDeletions {
    private final Rows rows;
    private final boolean hasUnanswered;
    /** In order. */
    private final long[] ofBatches;

    UnfinishedDeletions(Rows rows, long nowMillis) {
        this.rows = rows;
        this.hasUnanswered =
                !new Condition.Empty(prefix().fixed(Long.MAX_VALUE).pack(), prefix().packEnd()).holds(rows);
        LongStream.Builder hashes = LongStream.builder();
        rows.scan(prefix().pack(), prefix().fixed(nowMillis).pack(), (_, row) -> {
            new Unpacker(row).untilEnd(Unpacker::fixed).forEach(hashes::add);
            return true;
        });
        this.ofBatches = hashes.build().sorted().toArray();
    }

    /**
     * The row that a batch has while it runs.
     *
     * @param id tells it from the other batches that began at the same time
     */
    static Edit.Put row(long untilMillis, long id, List<String> files) {
        Packer out = new Packer();
        files.forEach(file -> out.fixed(DeletionLocks.hash(file)));
        return new Edit.Put(prefix().fixed(untilMillis).fixed(id).pack(), out.pack());
    }

    /** The row of one file whose deletion got no answer. It sorts after every batch's. */
    static byte[] unansweredKey(long path) {
        return prefix().fixed(Long.MAX_VALUE).fixed(path).pack();
    }

    public void refuse(String file) {
        if (contains(file)) {
            throw refusalOf(file);
        }
    }

    static Refusal refusalOf(String file) {
        return new Refusal(
                Problem.UNPROCESSABLE,
                "A deletion of " + file + " may still reach storage. Write the file under another name");
    }

    public boolean isEmpty() {
        return !hasUnanswered && ofBatches.length == 0;
    }

    public boolean contains(String file) {
        return !isEmpty() && contains(DeletionLocks.hash(file));
    }

    boolean contains(long path) {
        return Arrays.binarySearch(ofBatches, path) >= 0 || (hasUnanswered && rows.get(unansweredKey(path)) != null);
    }

    private static Packer prefix() {
        return KeyTag.UNFINISHED_DELETION.key();
    }
}
