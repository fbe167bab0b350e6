package io.waybill.ledger.raft.guard;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.engine.Engine;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's opening notes and closing marks in storage. Each location has its own notes, numbered from 1 without gaps.
 *
 * <p>A start finds the highest by reading, one bit of its number at a time, so it depends on no listing. Only the notes
 * that this search reads are kept: the powers of two, and the highest number with its last bits cleared. Any other is
 * never read again, so it does no harm if a late write brings it back.
 */
final class Notes {
    /**
     * The highest note in a location.
     *
     * @param closing where the voter's log ended once it had stopped vouching, or null if the note is not closed
     */
    record Last(MarkStore location, long number, @Nullable LogId closing) {
        boolean isUnclosed() {
            return number > 0 && closing == null;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Notes.class);

    /** A note says nothing, since two lives of a node can send the same number, and the earlier write may land last. */
    private static final byte[] NOTE = {1};

    private final Supplier<String> owner;
    private final Resender resender = new Resender();

    /** @param owner gives the cluster and the node, as a path */
    Notes(Supplier<String> owner) {
        this.owner = owner;
    }

    Last lastIn(MarkStore location) {
        long number = highest(candidate -> exists(location, candidate));
        byte[] closing = number == 0 ? null : location.read(closingName(number));
        return new Last(location, number, closing == null ? null : Marks.unpackEntry(closing));
    }

    /** Returns the next note once storage has confirmed it, and otherwise null, though it may yet land. */
    @Nullable
    Last openAfter(Last last) {
        long number = last.number + 1;
        if (!resender.write(last.location, noteName(number), NOTE)) {
            return null;
        }
        Engine.THREADS.execute(() -> tidyBelow(number, last.location));
        return new Last(last.location, number, null);
    }

    /** Returns the note as it was if storage does not confirm its closing. */
    Last close(Last note, LogId endOfLog) {
        return resender.write(note.location, closingName(note.number), Marks.packEntry(endOfLog))
                ? new Last(note.location, note.number, endOfLog)
                : note;
    }

    static long highest(LongPredicate exists) {
        long found = 0;
        for (long power = 1; exists.test(power); power *= 2) {
            found = power;
        }
        for (long bit = found / 2; bit > 0; bit /= 2) {
            found += exists.test(found + bit) ? bit : 0;
        }
        return found;
    }

    /** The notes that the search needed until this one was stored. */
    static LongStream supersededBy(long number) {
        return LongStream.iterate(1, bit -> bit < Long.lowestOneBit(number), bit -> bit * 2)
                .map(bit -> number - bit)
                .filter(earlier -> Long.bitCount(earlier) > 1);
    }

    private boolean exists(MarkStore location, long number) {
        byte[] note = location.read(noteName(number));
        checkState(note == null || Arrays.equals(note, NOTE), "Storage sent something else as %s", noteName(number));
        return note != null;
    }

    private void tidyBelow(long number, MarkStore location) {
        try {
            supersededBy(number).forEach(earlier -> location.delete(noteName(earlier)));
            if (number > 1) {
                location.delete(closingName(number - 1));
            }
        } catch (RuntimeException e) {
            LOG.debug("Cannot delete what comes before {} in storage", noteName(number), e);
        }
    }

    private String noteName(long number) {
        return "notes/" + owner.get() + "/" + number;
    }

    private String closingName(long number) {
        return "closings/" + owner.get() + "/" + number;
    }
}
