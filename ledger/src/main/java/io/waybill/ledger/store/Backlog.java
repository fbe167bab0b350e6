package io.waybill.ledger.store;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.common.io.ByteStreams;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a log out of order, for a standby. Each command gets the verdict that it had in its cluster. If it applied there, it
 * is <em>pending</em> here until it has been {@linkplain #release released}, and every pending command that it rests on has been
 * applied.
 *
 * <p>So the store always holds what the log would have made without the pending commands, and giving those up takes no
 * undoing. A transaction is one command, and stays whole. One thread uses a backlog.
 */
public final class Backlog {
    /** The line of all writers. One command could hold it up for good, so a barrier there waits only for those that have not {@linkplain #lapse lapsed}. */
    public static final Object EVERYONE = new Object();

    /** About the heap of a command's bookkeeping, and that of each of its edits and conditions. */
    private static final int BYTES_PER_PART = 300;

    private static final int WRITE_COMMANDS = 4096;

    private final Replica store;
    private final Referee referee;
    private final PendingWrites writes;
    private final SequencedSet<Pending> pending = new LinkedHashSet<>();
    private final Queue<Pending> ready = new PriorityQueue<>(Comparator.comparingLong(it -> it.serial));

    /** The pending commands in the line of {@link #EVERYONE} that have not lapsed, in the log's order. */
    private final SequencedSet<Pending> recent = new LinkedHashSet<>();

    /** For each command that is {@linkplain #excuse excused}, those that excuse it. */
    private final Map<Pending, Collection<Pending>> excused = new HashMap<>();

    private volatile Position decided;
    private long serials;
    private long bytes;

    /** Knows what commands mean, which the ledger does not. */
    public interface Referee {
        /** Is shown each command that has yet to be released, with the rows that it found in its cluster. */
        void arrived(Pending command, Rows before);

        /** The lines in which a command stands, beside those that its rows show. */
        List<Place> placesOf(Command command);

        /** Whether a row only tells that others have changed. It is stored at once, and nothing waits for its writer. */
        boolean isHint(byte[] key);
    }

    /**
     * @param line equal for the commands of one line
     * @param isBarrier whether the command rests on all earlier ones of its line
     */
    public record Place(Object line, boolean isBarrier) {}

    /** A command that applied in its cluster, and is not in the store. */
    public static final class Pending {
        private final Command command;
        private final long timeMillis;
        private final long serial;
        private final long bytes;
        private final List<Place> places;
        private final List<Pending> dependents = new ArrayList<>(1);

        /** The next barrier in the line of {@link #EVERYONE}, while it waits for this. */
        private @Nullable Pending follower;

        private int awaited;
        private boolean released;

        private Pending(Command command, List<Place> places, long timeMillis, long serial, long bytes) {
            this.places = places;
            this.command = command;
            this.timeMillis = timeMillis;
            this.serial = serial;
            this.bytes = bytes;
        }

        public Command command() {
            return command;
        }

        /** When its cluster decided it. */
        public long timeMillis() {
            return timeMillis;
        }

        /** Whether it has been released, or applied on an excuse. */
        public boolean isReleased() {
            return released;
        }

        List<Place> places() {
            return places;
        }

        private Iterable<Pending> waiters() {
            return follower == null ? dependents : Iterables.concat(dependents, List.of(follower));
        }
    }

    public Backlog(Replica store, Referee referee) {
        this.store = store;
        this.referee = referee;
        this.writes = new PendingWrites(store.view());
        this.decided = Position.of(store.view());
    }

    /** Passes over the entries that it had before the call. */
    public void decide(List<Entry> entries) {
        long known = decided.index();
        for (Entry entry : entries) {
            if (entry.index() > known) {
                decided = decided.after(entry);
                Command command = entry.decode();
                if (entry.command().hasRemaining() && Replica.refusalOf(command, writes, decided) == null) {
                    admit(command, Commands.inflatedBytes(entry.command()));
                }
            }
        }
    }

    public void release(Pending command) {
        if (!command.released) {
            command.released = true;
            excused.remove(command);
            offer(command);
        }
    }

    /**
     * Lets a command be applied without its release, but only together with later ones that make up for what it lacks. So the store
     * has either all of them, or not this one.
     */
    public void excuse(Pending command, Collection<Pending> later) {
        if (!command.released) {
            excused.put(command, later);
        }
    }

    /** Takes the commands that were decided until some time out of the line of {@link #EVERYONE}. */
    public void lapse(long untilMillis) {
        while (!recent.isEmpty() && recent.getFirst().timeMillis <= untilMillis) {
            leaveLine(recent.getFirst());
        }
    }

    /** The pending command that wrote or deleted a row last, if any has. */
    public Set<Pending> writersOf(byte[] key) {
        return writes.writersOf(key);
    }

    /** The pending commands whose deletions of rows in {@code [from, to)} still stand. */
    public Set<Pending> deletersOf(byte[] from, byte[] to) {
        return writes.deletersOf(from, to);
    }

    /** Stores every command that has nothing left to wait for, and how far the log has been decided. */
    public void apply() {
        releaseExcused();
        do {
            List<Pending> some = new ArrayList<>();
            while (!ready.isEmpty() && some.size() < WRITE_COMMANDS) {
                Pending next = ready.remove();
                some.add(next);
                next.dependents.forEach(this::awaitOneFewer);
                next.dependents.clear();
                leaveLine(next);
            }
            store.applyDecided(some, decided);
            for (Pending applied : some) {
                writes.remove(applied);
                pending.remove(applied);
                bytes -= applied.bytes;
            }
        } while (!ready.isEmpty());
    }

    /** The cluster's own rows at the last entry that was decided. Its notes are only those of the store. */
    public Rows decidedRows() {
        return Replica.rowsOf(writes, decided.timeMillis());
    }

    /** Any thread may ask. */
    public long decidedMillis() {
        return decided.timeMillis();
    }

    /** In the log's order. */
    public Collection<Pending> pending() {
        return Collections.unmodifiableCollection(pending);
    }

    /** About the heap that the pending commands take. */
    public long bytes() {
        return bytes;
    }

    /** Writes the pending commands to a file. It goes with a checkpoint that was taken since the last {@link #apply}. */
    public void save(Path file) {
        Disk.run(file, () -> {
            CRC32C checksum = new CRC32C();
            try (var out = new DataOutputStream(
                    new CheckedOutputStream(new BufferedOutputStream(Files.newOutputStream(file)), checksum))) {
                out.writeInt(pending.size());
                for (Pending each : pending) {
                    byte[] command = Commands.encode(each.command);
                    out.writeLong(each.timeMillis);
                    out.writeBoolean(each.released);
                    out.writeInt(command.length);
                    out.write(command);
                }
                out.writeLong(checksum.getValue());
            }
            Disk.sync(file);
        });
    }

    /**
     * Takes up what {@link #save} wrote, before anything is decided.
     *
     * @param keepsReleases otherwise every command must be released again
     */
    public void load(Path file, boolean keepsReleases) {
        Disk.run(file, () -> {
            try (var in = new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), new CRC32C())) {
                ByteStreams.exhaust(ByteStreams.limit(in, Math.max(0, Files.size(file) - Long.BYTES)));
                if (in.getChecksum().getValue() != new DataInputStream(in).readLong()) {
                    throw Disk.damaged(file, "its checksum is wrong");
                }
            }
            try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
                for (int left = in.readInt(); left > 0; left--) {
                    long timeMillis = in.readLong();
                    boolean released = in.readBoolean() && keepsReleases;
                    ByteBuffer command = ByteBuffer.wrap(in.readNBytes(in.readInt()));
                    add(Commands.decode(command), timeMillis, Commands.inflatedBytes(command), released);
                }
            }
        });
    }

    /** Every command that is not held up is applied in the same call, and so no excused one is ever saved as released. */
    private void releaseExcused() {
        if (excused.isEmpty()) {
            return;
        }
        ListMultimap<Pending, Pending> excusedBy = ArrayListMultimap.create();
        excused.forEach((command, later) -> later.forEach(each -> excusedBy.put(each, command)));
        Set<Pending> heldUp =
                Sets.newHashSet(Traverser.<Pending>forGraph(it -> Iterables.concat(it.waiters(), excusedBy.get(it)))
                        .breadthFirst(pending.stream()
                                .filter(it -> !it.released && !excused.containsKey(it))
                                .toList()));
        List.copyOf(Sets.difference(excused.keySet(), heldUp)).forEach(this::release);
    }

    /**
     * Hints to background work are stored at once, and nothing waits for them. The janitor writes those of hundreds of tables in one
     * command, which would tie them all to any that lacks a file. A restored cluster reviews every table anyway.
     */
    private void admit(Command command, long length) {
        Map<Boolean, List<Edit>> byHint = command.edits().stream().collect(partitioningBy(this::isHint));
        List<Edit> hints = requireNonNull(byHint.get(true));
        if (!hints.isEmpty()) {
            add(new Command(null, List.of(), hints), decided.timeMillis(), 0, true);
        }
        Command rest = new Command(command.claim(), command.conditions(), requireNonNull(byHint.get(false)));
        if (rest.claim() != null || !rest.edits().isEmpty()) {
            add(rest, decided.timeMillis(), length, false);
        }
    }

    private boolean isHint(Edit edit) {
        return PendingWrites.isHint(edit) || (edit instanceof Edit.Put put && referee.isHint(put.key()));
    }

    private void add(Command command, long timeMillis, long length, boolean released) {
        int parts = 1 + command.conditions().size() + command.edits().size();
        Map<Boolean, List<Place>> byLapsing = Stream.concat(
                        Stream.ofNullable(PendingWrites.placeOf(command)), referee.placesOf(command).stream())
                .collect(partitioningBy(place -> place.line.equals(EVERYONE)));
        List<Place> places = List.copyOf(requireNonNull(byLapsing.get(false)));
        Pending added = new Pending(command, places, timeMillis, serials++, length + (long) BYTES_PER_PART * parts);
        added.released = released;
        requireNonNull(byLapsing.get(true)).forEach(place -> joinLine(added, place.isBarrier));
        for (Pending earlier : writes.beneath(added)) {
            earlier.dependents.add(added);
            added.awaited++;
        }
        offer(added);
        if (!released) {
            referee.arrived(added, decidedRows());
        }
        writes.add(added);
        pending.add(added);
        bytes += added.bytes;
    }

    /** Those before the last barrier need no second follower, since that one waits for them and lapses after them. */
    private void joinLine(Pending command, boolean isBarrier) {
        for (Pending earlier : recent.reversed()) {
            if (!isBarrier || earlier.follower != null) {
                break;
            }
            earlier.follower = command;
            command.awaited++;
        }
        recent.add(command);
    }

    private void leaveLine(Pending command) {
        recent.remove(command);
        if (command.follower != null) {
            awaitOneFewer(command.follower);
            command.follower = null;
        }
    }

    private void awaitOneFewer(Pending command) {
        command.awaited--;
        offer(command);
    }

    private void offer(Pending command) {
        if (command.released && command.awaited == 0) {
            ready.add(command);
        }
    }
}
