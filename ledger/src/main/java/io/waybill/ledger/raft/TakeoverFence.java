package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.LogIds;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.ledger.raft.guard.MarkListing;
import io.waybill.ledger.raft.guard.Marks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names, in every location of the warehouse, the cluster that last took it over and those that it replaced. One of those
 * may be started again by mistake, and would fork the tables and delete files that are live to its successor, so it
 * halts. A cluster that began later, such as a drill, only deletes nothing.
 */
final class TakeoverFence implements Restore.Clusters {
    static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TakeoverFence.class);
    private static final String HOLDER = "taken-over-by";
    private static final String REPLACED = "replaced/";
    /** For each cluster, a list that gains a line whenever it is replaced. A notice names only the last, and may be deleted. */
    private static final String SUCCESSORS = "successors/";

    /** For each cluster, the holder that it first saw, or itself if there was none. */
    private static final String FIRST_HOLDER = "first-holder/";

    private static final Pattern CLUSTER = Pattern.compile("\\p{XDigit}{16}");
    private static final Duration LOOK_WAIT = Duration.ofSeconds(2);
    /** For how long storage's word lets a voter confirm changes. */
    static final Duration CHANGES_LAST = Duration.ofSeconds(3);
    /** For how long it lets a node serve reads, and so how long a takeover lasts. All clusters must agree on it. */
    static final Duration READS_LAST = Duration.ofSeconds(30);
    /** An idle node writes its mark once a second. */
    static final Duration SIGN_OF_LIFE_WAIT = Duration.ofSeconds(5);

    private enum State {
        UNREAD,
        OPEN,
        SHUT
    }

    private final MarkStore storage;
    private final MachineClock clock;
    private final StorageLease lease;
    private final LongSupplier cluster;
    private final Consumer<String> halt;
    private final Object asking = new Object();
    private CompletableFuture<Void> looking = completedFuture(null);
    private volatile State state = State.UNREAD;
    private volatile boolean replaced;

    TakeoverFence(RaftConfig config, LongSupplier cluster, Consumer<String> halt) {
        this.storage = config.marks();
        this.clock = config.clock();
        // A takeover leaves its notice where the cluster leaves its marks, so no further location can speak for that.
        this.lease = new StorageLease(clock, () -> !isReplacedIn(storage));
        this.cluster = cluster;
        this.halt = halt;
    }

    /** Whether storage has answered, and names no other cluster. */
    boolean isOpen() {
        return state == State.OPEN && !replaced;
    }

    /** Whether storage has answered so lately that no takeover can have been completed since. */
    boolean allowsReads() {
        return !replaced && lease.isYoungerThan(READS_LAST);
    }

    /** The same for a change, which a takeover outlasts by far. */
    boolean allowsChanges() {
        return !replaced && lease.isYoungerThan(CHANGES_LAST);
    }

    /** Asks storage itself if the last word is too old for a change, as after a start, a pause or an outage. */
    void requireNotReplaced() {
        if (!(lease.isYoungerThan(CHANGES_LAST) || lease.renew()) || replaced) {
            throw new UnavailableException("A restored cluster has replaced this one");
        }
    }

    /** Never waits, and does not depend on a {@link #look}, which any location can hold up. */
    void renewLeaseSoon() {
        if (cluster.getAsLong() != DataDirectory.NONE) {
            lease.renewSoon();
        }
    }

    /** Completes after a look, or after a short wait for one. */
    synchronized CompletableFuture<Void> lookSoon() {
        if (looking.isDone()) {
            looking = CompletableFuture.runAsync(this::look, Engine.THREADS);
        }
        return looking.copy().completeOnTimeout(null, LOOK_WAIT.toMillis(), MILLISECONDS);
    }

    /** Refuses while another cluster's marks move, as the live one's do when this one is a drill. */
    void requireOthersStopped() {
        Multimap<String, ByteBuffer> before = readOthersMarks();
        if (before.isEmpty()) {
            return;
        }
        clock.sleep(SIGN_OF_LIFE_WAIT);
        Multimap<String, ByteBuffer> moved = readOthersMarks();
        before.forEach(moved::remove);
        checkArgument(
                moved.isEmpty(),
                "Another cluster runs on this warehouse, and a takeover would halt its nodes for good: %s. If this one"
                        + " is a drill, do not take over. Otherwise stop them, or pass --halt-running",
                moved.keySet().stream().map(Marks::ownerOf).distinct().toList());
    }

    /** A number that changes whenever another cluster of any release runs, and is 0 if none ever has. */
    long hashOfOthersMarks() {
        Multimap<String, ByteBuffer> marks = readOthersMarks();
        for (String owner :
                marks.keySet().stream().map(Marks::ownerOf).distinct().toList()) {
            for (MarkStore location : storage.locations()) {
                marks.put(
                        owner,
                        ByteBuffer.wrap(LogIds.write(MarkListing.commitMarkIn(location, owner), new Packer())
                                .pack()));
            }
        }
        return marks.entries().stream()
                .mapToLong(mark -> Hashing.murmur3_128()
                        .newHasher()
                        .putString(mark.getKey(), UTF_8)
                        .putBytes(mark.getValue().duplicate())
                        .hash()
                        .asLong())
                .sum();
    }

    /** @param replacing whether the clusters that have left marks in the warehouse are to halt */
    void shutOthersOut(boolean replacing) {
        synchronized (asking) {
            byte[] own = Longs.toByteArray(cluster.getAsLong());
            try {
                for (MarkStore location : storage.locations()) {
                    if (replacing) {
                        othersMarksIn(location)
                                .map(name -> name.substring(0, name.indexOf('/')))
                                .distinct()
                                .forEach(other -> replaceIn(location, other));
                    }
                    location.write(HOLDER, own);
                }
            } catch (RuntimeException e) {
                throw new UnavailableException("Cannot record the takeover in the warehouse: " + e);
            }
            state = State.OPEN;
        }
        // After this, none of them commits or reads without hearing of it.
        clock.sleep(replacing ? READS_LAST : CHANGES_LAST);
    }

    /** Halts another cluster and its successors for good, and returns once none can confirm a further change. */
    void replace(String other) {
        for (String each : Iterables.concat(successorsOf(other).reversed(), List.of(other))) {
            storage.locations().forEach(location -> replaceIn(location, each));
        }
        clock.sleep(CHANGES_LAST);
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

    /** Asks storage for each time that this cluster has been replaced, whether or not that was undone. */
    List<String> replacements() {
        return listedSuccessorsIn(storage, DataDirectory.name(cluster.getAsLong()));
    }

    /**
     * Asks storage for another cluster that has taken the warehouse over during this one's life. A holder that was there
     * before has replaced nothing of it.
     *
     * @param tookOver whether this cluster has, so that any other holder came later
     */
    OptionalLong laterHolder(boolean tookOver) {
        long own = cluster.getAsLong();
        long holder = storage.readNumber(HOLDER).orElse(own);
        long earlier = tookOver ? own : firstHolder(holder);
        return holder == own || holder == earlier ? OptionalLong.empty() : OptionalLong.of(holder);
    }

    /** A drill from the archive, whose id is negative, serves nobody unless it takes over. */
    boolean mayHaveServed(String other) {
        long id = Long.parseUnsignedLong(other, 16);
        return id > 0 || storage.readNumber(HOLDER).equals(OptionalLong.of(id));
    }

    private long firstHolder(long present) {
        String name = FIRST_HOLDER + DataDirectory.name(cluster.getAsLong());
        OptionalLong noted = storage.readNumber(name);
        if (noted.isEmpty()) {
            storage.write(name, Longs.toByteArray(present));
        }
        return noted.orElse(present);
    }

    /** While a location does not answer, the last word stands, unless another has worse news. */
    void look() {
        synchronized (asking) {
            if (cluster.getAsLong() == DataDirectory.NONE) {
                return;
            }
            boolean allOpen = true;
            for (MarkStore location : storage.locations()) {
                try {
                    allOpen &= isOpenIn(location);
                } catch (RuntimeException e) {
                    allOpen = false;
                    LOG.debug("Cannot read {} in storage", HOLDER, e);
                }
            }
            if (allOpen) {
                state = State.OPEN;
            }
        }
    }

    /** The notice goes first, or the other cluster would take the longer list to mean that it is back. */
    private void replaceIn(MarkStore location, String other) {
        List<String> successors = successorsIn(location, other);
        successors.add(DataDirectory.name(cluster.getAsLong()));
        location.write(REPLACED + other, Longs.toByteArray(cluster.getAsLong()));
        location.write(SUCCESSORS + other, String.join("\n", successors).getBytes(UTF_8));
    }

    /** Earlier releases wrote only the notice. */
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

    /** The names of other clusters' marks: the cluster, a slash and the node. */
    private Stream<String> othersMarksIn(MarkStore location) {
        String own = DataDirectory.name(cluster.getAsLong()) + "/";
        return MarkListing.backgroundMarksIn(location).stream().filter(name -> !name.startsWith(own));
    }

    private Multimap<String, ByteBuffer> readOthersMarks() {
        Multimap<String, ByteBuffer> marks = LinkedHashMultimap.create();
        try {
            for (MarkStore location : storage.locations()) {
                Marks.atOnce(
                                othersMarksIn(location),
                                name -> Map.entry(name, requireNonNullElse(location.read(name), new byte[0])))
                        .forEach(mark -> marks.put(mark.getKey(), ByteBuffer.wrap(mark.getValue())));
            }
        } catch (RuntimeException e) {
            throw new UnavailableException("Cannot tell whether another cluster runs on the warehouse: " + e);
        }
        return marks;
    }

    /** Looks for the notice whoever holds the warehouse, since a late write can bring an earlier holder back. */
    private boolean isOpenIn(MarkStore location) {
        long own = cluster.getAsLong();
        boolean held = location.readNumber(HOLDER).orElse(own) == own;
        if (!held && state != State.SHUT) {
            state = State.SHUT;
            LOG.warn("Another cluster has taken the warehouse over, so this one deletes no files");
        }
        return !isReplacedIn(location) && held;
    }

    /** Halts the node if so. */
    private boolean isReplacedIn(MarkStore location) {
        String notice = REPLACED + DataDirectory.name(cluster.getAsLong());
        if (location.readNumber(notice).isPresent()) {
            replaced = true;
            halt.accept("A restored cluster has replaced this one, as _waybill/marks/" + notice
                    + " in the warehouse says. Use that cluster");
        }
        return replaced;
    }
}
