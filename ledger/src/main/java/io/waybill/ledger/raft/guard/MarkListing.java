package io.waybill.ledger.raft.guard;

import io.waybill.ledger.raft.MarkStore;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the background marks of all clusters, without passing the marks that commits waited for. A voter deletes millions
 * of those a day, and in a bucket with versioning a listing crawls over each until a lifecycle rule has removed it.
 */
public final class MarkListing {
    private static final Predicate<String> BACKGROUND_MARK =
            Pattern.compile("\\p{XDigit}{16}/.+").asMatchPredicate();

    private MarkListing() {}

    /** Their names: the cluster, a slash and the node. */
    public static List<String> backgroundMarksIn(MarkStore location) {
        // One digit of the cluster's id would not do, since "closings" begins with one.
        List<String> found = under(location, IntStream.range(0, 256).mapToObj("%02x"::formatted));
        // A file system lists only whole folders, and so has shown nothing. It keeps no deleted files either.
        return found.isEmpty() ? under(location, Stream.of("")) : found;
    }

    private static List<String> under(MarkStore location, Stream<String> prefixes) {
        return Marks.atOnce(prefixes, location::list).stream()
                .flatMap(List::stream)
                .filter(BACKGROUND_MARK)
                .toList();
    }
}
