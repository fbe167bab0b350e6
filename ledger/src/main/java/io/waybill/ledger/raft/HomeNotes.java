package io.waybill.ledger.raft;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What the {@linkplain HomeNote notes} in some locations tell of the clusters whose homes lie elsewhere. A note is such a cluster's only
 * trace: it shows that the cluster has run, and that this location was its own. So only a notice beside it shows that the cluster is
 * replaced. One in any other place, such as a copy, has stopped nobody.
 */
public final class HomeNotes {
    private final Multimap<MarkStore, HomeNote> notes = LinkedHashMultimap.create();

    /** For storage whose places are not known, as another region's. */
    static HomeNotes allIn(MarkStore storage) {
        HomeNotes all = new HomeNotes();
        storage.locations().forEach(location -> all.notes.putAll(location, HomeNote.allIn(location)));
        return all;
    }

    /** Leaves out the notes that were copied from another place. */
    public static HomeNotes leftIn(Map<String, MarkStore> locationsByPlace) {
        HomeNotes own = new HomeNotes();
        locationsByPlace.forEach((place, location) -> HomeNote.allIn(location).stream()
                .filter(note -> note.place().equals(place))
                .forEach(note -> own.notes.put(location, note)));
        return own;
    }

    /** Whether a cluster was last between two homes, or in one that is not among these locations. */
    public boolean showAway(long cluster) {
        String id = DataDirectory.name(cluster);
        return HomeNote.lastHomes(notes.values(), id).size() > 1
                || !homesBeyond(id).isEmpty();
    }

    boolean showRunOf(String cluster) {
        return notes.values().stream().anyMatch(note -> note.cluster().equals(cluster));
    }

    /** The last homes of a cluster that are not among these locations. */
    List<String> homesBeyond(String cluster) {
        return HomeNote.homesBeyond(notes.values(), cluster);
    }

    /**
     * The same for each cluster that is to be halted, and that no other has replaced.
     *
     * @param self the cluster that halts them. Its own notices prove nothing, since it leaves them wherever it can
     */
    List<String> homesBeyond(Predicate<String> isToBeHalted, long self) {
        return notes.values().stream()
                .map(HomeNote::cluster)
                .distinct()
                .filter(other -> !other.equals(DataDirectory.name(self))
                        && !homesBeyond(other).isEmpty())
                .filter(other -> !isReplaced(other, self) && isToBeHalted.test(other))
                .flatMap(other -> homesBeyond(other).stream())
                .distinct()
                .toList();
    }

    private boolean isReplaced(String cluster, long self) {
        return notes.entries().stream()
                .filter(found -> found.getValue().cluster().equals(cluster))
                .flatMapToLong(found -> found.getKey().readNumber(Epochs.REPLACED + cluster).stream())
                .anyMatch(successor -> successor != self);
    }
}
