package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Longs;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.ledger.raft.guard.MarkListing;
import io.waybill.ledger.raft.guard.Marks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The warehouse's record of the clusters that have held it, in numbered epochs. Only the newest takes commits. A cluster
 * {@linkplain #claim claims} one in four steps, in every location:
 *
 * <ol>
 *   <li>It writes a claim with the next number, under a name that no other cluster writes.
 *   <li>It lists the claims, and gives up if another is as high. Of two claimants at least one sees the other, so either
 *       one gives up or the higher knows of the lower. Giving up here harms nobody.
 *   <li>It ends every lower epoch, and leaves each other cluster a notice that halts its nodes.
 *   <li>It waits until no {@link TakeoverFence} can rest on an answer from before that.
 * </ol>
 *
 * <p>This needs no conditional write, only a listing that shows the writes which have returned. No claim and no end is ever
 * changed or deleted, so a write that lands late or twice undoes nothing. All calls ask storage.
 */
final class Epochs implements Restore.Clusters {
    /** Nodes of every release halt on these. The operator deletes one to go back to its cluster. */
    static final String REPLACED = "replaced/";

    private static final Logger LOG = LoggerFactory.getLogger(Epochs.class);
    private static final String CLAIMS = "epochs/claimed/";
    private static final String ENDS = "epochs/ended/";
    /** For each cluster, a list that gains a line whenever it is replaced. Its first line ends the cluster's epoch 0. */
    private static final String SUCCESSORS = "successors/";

    private static final Pattern CLUSTER = Pattern.compile("\\p{XDigit}{16}");
    private static final Pattern CLAIM = Pattern.compile(CLAIMS + "(\\d{10})-(" + CLUSTER + ")");
    /** An idle node writes its mark once a second. */
    private static final Duration SIGN_OF_LIFE_WAIT = Duration.ofSeconds(5);

    private final MarkStore storage;
    private final MachineClock clock;

    /** @param hadOthers whether any other cluster has used the warehouse */
    record Won(Epoch epoch, boolean hadOthers) {}

    private record Claim(long number, long cluster) {
        String nameIn(String folder) {
            return String.format(Locale.ROOT, "%s%010d-%s", folder, number, DataDirectory.name(cluster));
        }
    }

    Epochs(RaftConfig config) {
        this(config.marks(), config.clock());
    }

    Epochs(MarkStore storage, MachineClock clock) {
        this.storage = storage;
        this.clock = clock;
    }

    /**
     * Returns once no other cluster can commit or answer a read.
     *
     * @param known the ids of clusters to halt even if they have left no mark here
     */
    Won claim(long cluster, Iterable<String> known) {
        // Before the claim, so that a claimant which is paused later on halts no cluster that was restored meanwhile.
        Set<String> others = Sets.newTreeSet(known);
        others.addAll(withMarks());
        Claim own = new Claim(claims().stream().mapToLong(Claim::number).max().orElse(0) + 1, cluster);
        writeEverywhere(own.nameIn(CLAIMS));
        List<Claim> earlier = requireNewest(own);
        earlier.forEach(claim -> others.add(DataDirectory.name(claim.cluster)));
        others.remove(DataDirectory.name(cluster));

        // The notices go first, since a cluster that finds its end without one takes that to mean that it is back.
        for (MarkStore location : storage.locations()) {
            others.forEach(other -> replaceIn(location, other, cluster));
        }
        earlier.forEach(claim -> writeEverywhere(claim.nameIn(ENDS)));
        if (!others.isEmpty()) {
            LOG.info(
                    "Epoch {} is claimed. Waiting {} s, after which no node of another cluster can serve",
                    own.number,
                    TakeoverFence.READS_LAST.toSeconds());
            clock.sleep(TakeoverFence.READS_LAST);
            var _ = requireNewest(own);
        }
        return new Won(new Epoch(cluster, own.number, false), !others.isEmpty());
    }

    /** The ids of the clusters whose nodes have left marks. */
    List<String> withMarks() {
        return storage.locations().stream()
                .flatMap(location -> inStorage(() -> MarkListing.backgroundMarksIn(location)).stream())
                .map(Epochs::clusterOf)
                .distinct()
                .toList();
    }

    /** The ids of the clusters that a claim here would halt, beside those that it is told of. */
    List<String> withMarksOrClaims() {
        return Stream.concat(withMarks().stream(), claims().stream().map(claim -> DataDirectory.name(claim.cluster)))
                .distinct()
                .toList();
    }

    boolean hasClaimed(String cluster) {
        return lastClaimOf(HexFormat.fromHexDigitsToLong(cluster)).isPresent();
    }

    /** Whether it has had its first location here. {@link HomeNotes#showRunOf} also knows of one that lives elsewhere. */
    boolean hasRun(String cluster) {
        return storage.locations().stream()
                .anyMatch(location ->
                        !inStorage(() -> location.list(cluster + "/")).isEmpty());
    }

    /** The number that a cluster has last claimed, which says nothing of whether it won. */
    OptionalLong lastClaimOf(long cluster) {
        return claims().stream()
                .filter(claim -> claim.cluster == cluster)
                .mapToLong(Claim::number)
                .max();
    }

    /** Asks only the first location, and needs no right to list. */
    boolean hasEnded(Epoch epoch) {
        return epoch.number() != 0
                && storage.readNumber(new Claim(epoch.number(), epoch.cluster()).nameIn(ENDS))
                        .isPresent();
    }

    /** Who replaced a cluster each time, whether or not that was undone. Asks as {@link #hasEnded} does. */
    List<String> replacementsOf(long cluster) {
        return listedSuccessorsIn(storage, DataDirectory.name(cluster));
    }

    /** Refuses while another cluster's marks move. This only guards against a slip: a claim is safe without it. */
    void requireOthersStopped(long cluster) {
        Multimap<String, ByteBuffer> before = marksOfAllBut(cluster);
        if (before.isEmpty()) {
            return;
        }
        clock.sleep(SIGN_OF_LIFE_WAIT);
        Multimap<String, ByteBuffer> moved = marksOfAllBut(cluster);
        before.forEach(moved::remove);
        checkArgument(
                moved.isEmpty(),
                "Another cluster runs on this warehouse, and this would halt its nodes: %s. Stop them, or pass"
                        + " --halt-running. To leave them alone, restore with --drill and do not take over",
                moved.keySet().stream().map(Marks::ownerOf).distinct().toList());
    }

    @Override
    public List<String> successorsOf(String other) {
        Iterable<String> all = Traverser.<String>forGraph(each -> storage.locations().stream()
                        .flatMap(location -> successorsIn(location, each).stream())
                        .toList())
                .breadthFirst(other);
        return ImmutableList.copyOf(Iterables.skip(all, 1));
    }

    @Override
    public boolean isReplaced(String other) {
        return storage.locations().stream()
                .anyMatch(location -> location.readNumber(REPLACED + other).isPresent());
    }

    /** Returns the other claims. */
    private List<Claim> requireNewest(Claim own) {
        List<Claim> all = new ArrayList<>();
        for (MarkStore location : storage.locations()) {
            List<Claim> listed = claimsIn(location);
            checkState(
                    listed.contains(own),
                    "A listing of the warehouse lacks _waybill/marks/%s, which was just written. Use a FileIO that can list files",
                    own.nameIn(CLAIMS));
            all.addAll(listed);
        }
        List<Claim> others =
                all.stream().distinct().filter(claim -> !claim.equals(own)).toList();
        for (Claim other : others) {
            checkArgument(
                    other.number < own.number,
                    "Another restore or takeover is under way, for cluster %s. Let it end, and try again if it fails",
                    DataDirectory.name(other.cluster));
        }
        return others;
    }

    private List<Claim> claims() {
        return storage.locations().stream()
                .flatMap(location -> claimsIn(location).stream())
                .toList();
    }

    private static List<Claim> claimsIn(MarkStore location) {
        return inStorage(() -> location.list(CLAIMS)).stream()
                .map(CLAIM::matcher)
                .filter(Matcher::matches)
                .map(name -> new Claim(Long.parseLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2))))
                .toList();
    }

    /** Only the name matters. The content tells the mark from a gateway's page. */
    private void writeEverywhere(String name) {
        storage.locations().forEach(location -> write(location, name, new byte[Long.BYTES]));
    }

    private static void replaceIn(MarkStore location, String other, long successor) {
        byte[] successors = successorsWith(successor, location, other);
        write(location, REPLACED + other, Longs.toByteArray(successor));
        write(location, SUCCESSORS + other, successors);
    }

    /**
     * Brings a notice that a cluster has found in a further location to its first, the only one that its leases ask. The notice
     * comes last, so that this is done again if it fails.
     */
    static void relay(MarkStore first, String replaced, long successor) {
        if (first.readNumber(REPLACED + replaced).isEmpty()) {
            write(first, SUCCESSORS + replaced, successorsWith(successor, first, replaced));
            write(first, REPLACED + replaced, Longs.toByteArray(successor));
        }
    }

    private static byte[] successorsWith(long successor, MarkStore location, String other) {
        List<String> successors = inStorage(() -> successorsIn(location, other));
        successors.add(DataDirectory.name(successor));
        return String.join("\n", successors).getBytes(UTF_8);
    }

    /** Releases before 0.5.0 wrote only the notice. */
    private static List<String> successorsIn(MarkStore location, String other) {
        List<String> successors = new ArrayList<>(listedSuccessorsIn(location, other));
        location.readNumber(REPLACED + other).stream()
                .mapToObj(DataDirectory::name)
                .filter(last -> !successors.contains(last))
                .forEach(successors::add);
        return successors;
    }

    private static List<String> listedSuccessorsIn(MarkStore location, String other) {
        List<String> lines = new String(requireNonNullElse(location.read(SUCCESSORS + other), new byte[0]), UTF_8)
                .lines()
                .toList();
        checkState(
                lines.stream().allMatch(CLUSTER.asMatchPredicate()),
                "Storage sent bytes that are not the mark %s",
                SUCCESSORS + other);
        return lines;
    }

    private Multimap<String, ByteBuffer> marksOfAllBut(long cluster) {
        Multimap<String, ByteBuffer> marks = LinkedHashMultimap.create();
        for (MarkStore location : storage.locations()) {
            Stream<String> names = inStorage(() -> MarkListing.backgroundMarksIn(location)).stream()
                    .filter(name -> !clusterOf(name).equals(DataDirectory.name(cluster)));
            inStorage(() -> Marks.atOnce(
                            names, name -> Map.entry(name, requireNonNullElse(location.read(name), new byte[0]))))
                    .forEach(mark -> marks.put(mark.getKey(), ByteBuffer.wrap(mark.getValue())));
        }
        return marks;
    }

    private static String clusterOf(String backgroundMark) {
        return backgroundMark.substring(0, backgroundMark.indexOf('/'));
    }

    private static void write(MarkStore location, String name, byte[] mark) {
        try {
            location.write(name, mark);
        } catch (RuntimeException e) {
            throw new UnavailableException("Cannot record an epoch in the warehouse: " + e);
        }
    }

    private static <T> T inStorage(Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            throw new UnavailableException("Cannot tell which clusters have used the warehouse: " + e);
        }
    }
}
