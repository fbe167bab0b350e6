package io.waybill.ledger.raft.archive;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A part of the archive that brings a ledger to one entry of the log. Its name says which, so a listing is an index. */
sealed interface Piece {

    /** Terms count first, so the last piece is of the surviving history even if all disks once went back in time. */
    Comparator<Piece> IN_ORDER = Comparator.comparing(Piece::last).thenComparing(Piece::name);

    LogId last();

    /** The ledger's time at the last entry. */
    long timeMillis();

    String name();

    static Optional<Piece> named(String name) {
        return Optional.<Piece>empty().or(() -> Segment.parse(name)).or(() -> Checkpoint.parse(name));
    }

    /** The entries that follow {@code after}, up to {@code last}. They are all of one term. */
    record Segment(LogId after, LogId last, long timeMillis, long bytes) implements Piece {

        static final String FOLDER = "log/";
        /** A folder holds the segments that end within so many entries, and no segment has more. */
        static final int MAX_ENTRIES = 4096;

        private static final Pattern NAME = Pattern.compile("log/N/N\\.N-N\\.N-N-N".replace("N", "(\\d{1,18})"));

        static Optional<Segment> parse(String name) {
            return match(NAME, name).map(it -> new Segment(id(it, 2), id(it, 4), number(it, 6), number(it, 7)));
        }

        static long folderOf(long index) {
            return index / MAX_ENTRIES;
        }

        @Override
        public String name() {
            return FOLDER + folderOf(last.getIndex()) + "/" + text(after) + "-" + text(last) + "-" + timeMillis + "-"
                    + bytes;
        }

        /** Whether a ledger whose last entry is this one can go on with the segment. */
        boolean continues(LogId entry) {
            return entry.equals(after)
                    || (entry.getTerm() == last.getTerm()
                            && entry.getIndex() > after.getIndex()
                            && entry.getIndex() <= last.getIndex());
        }
    }

    /**
     * The manifest of a copy of one node's store.
     *
     * @param nonce is random, since two stores at one entry have the same content in different files
     */
    record Checkpoint(LogId last, long timeMillis, long nonce) implements Piece {

        static final String FOLDER = "checkpoints/";

        private static final Pattern NAME = Pattern.compile("checkpoints/N\\.N-N-N".replace("N", "(\\d{1,18})"));

        static Optional<Checkpoint> parse(String name) {
            return match(NAME, name).map(it -> new Checkpoint(id(it, 1), number(it, 3), number(it, 4)));
        }

        @Override
        public String name() {
            return FOLDER + text(last) + "-" + timeMillis + "-" + nonce;
        }
    }

    private static Optional<Matcher> match(Pattern pattern, String name) {
        return Optional.of(pattern.matcher(name)).filter(Matcher::matches);
    }

    private static String text(LogId id) {
        return id.getTerm() + "." + id.getIndex();
    }

    private static LogId id(Matcher name, int group) {
        return new LogId(number(name, group + 1), number(name, group));
    }

    private static long number(Matcher name, int group) {
        return Long.parseLong(name.group(group));
    }
}
