package io.waybill.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a cluster leaves in each of its locations to say which is its <em>home</em>: the first, where alone it shows life and its leases
 * ask. Marks cannot tell, since they stay in a home that it has left, and nor can a backup from before the move. Only the note of the
 * highest move counts, so a write that lands late undoes nothing.
 *
 * @param move how often the cluster's home had changed
 * @param place where the note was left, which tells it from its copy in another bucket
 * @param homes their places. There are several while the nodes are restarted into a new one
 */
public record HomeNote(String cluster, long move, String place, List<String> homes) {
    private static final String FOLDER = "homes/";

    public void leaveIn(MarkStore location) {
        long where = Hashing.sha256().hashString(place, UTF_8).asLong();
        Packer out = new Packer().text(cluster).number(move).text(place);
        homes.forEach(out::text);
        location.write(String.format(Locale.ROOT, "%s%s-%010d-%016x", FOLDER, cluster, move, where), out.pack());
    }

    /** For a location that may be someone else's by now. Without the cluster's marks, it cannot pass for its home anyway. */
    public void leaveBesideOwnMarks(MarkStore location) {
        if (new Epochs(location, MachineClock.REAL_TIME).hasRun(cluster)) {
            leaveIn(location);
        }
    }

    static List<HomeNote> allIn(MarkStore location) {
        try {
            return location.list(FOLDER).stream()
                    .map(name -> new Unpacker(requireNonNull(location.read(name))))
                    .map(in -> new HomeNote(in.text(), in.number(), in.text(), in.untilEnd(Unpacker::text)))
                    .toList();
        } catch (RuntimeException e) {
            throw new UnavailableException("Cannot tell which location is each cluster's first: " + e);
        }
    }

    /** The last homes of a cluster that some notes name. */
    static List<String> lastHomes(Collection<HomeNote> notes, String cluster) {
        long last = of(cluster, notes).mapToLong(HomeNote::move).max().orElse(0);
        return of(cluster, notes)
                .filter(note -> note.move == last)
                .flatMap(note -> note.homes.stream())
                .distinct()
                .toList();
    }

    /** Those of them that none of its notes came from. */
    static List<String> homesBeyond(Collection<HomeNote> notes, String cluster) {
        Set<String> reached = of(cluster, notes).map(HomeNote::place).collect(toSet());
        return lastHomes(notes, cluster).stream()
                .filter(home -> !reached.contains(home))
                .toList();
    }

    private static Stream<HomeNote> of(String cluster, Collection<HomeNote> notes) {
        return notes.stream().filter(note -> note.cluster.equals(cluster));
    }
}
