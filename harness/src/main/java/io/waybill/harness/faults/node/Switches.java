package io.waybill.harness.faults.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.cli.LocalService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The controls of one {@link FaultyNode}, in a file that it and the harness both map. So a change holds from the moment
 * it is made, even for a node that is frozen or yet to start. Node ids must be n1 to n63.
 */
public final class Switches {
    private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();
    private static final long CLOCK_OFFSET = 0;
    private static final long UNREACHABLE = 8;
    private static final long CRASH_POINT = 16;
    private static final long SYNC_DELAY = 24;
    private static final long ARCHIVE_STALLED = 32;
    private static final long LIMITED = 40;
    private static final long MOST_SENT = 48;
    private static final long MOST_RECEIVED = 56;

    /** Where in a commit's life a node can be made to crash. */
    public enum CrashPoint {
        BEFORE_PROPOSAL(1),
        BEFORE_APPLY(2),
        BEFORE_REPLY(3),
        /** Only a node with {@link PlantedBug#KEY_APART} has this moment. */
        BEFORE_SEPARATE_KEY(4);

        private final int code;

        CrashPoint(int code) {
            this.code = code;
        }
    }

    private final MemorySegment file;

    /** The switches of the node with this data directory. They lie beside it, so they outlast a wipe. */
    Switches(Path dataDirectory) {
        try (FileChannel channel = FileChannel.open(Path.of(dataDirectory + ".switches"), CREATE, READ, WRITE)) {
            file = channel.map(FileChannel.MapMode.READ_WRITE, 0, 64, Arena.ofAuto());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void shiftClock(Duration offset) {
        set(CLOCK_OFFSET, offset.toMillis());
    }

    public static Switches of(LocalService node) {
        return new Switches(node.data());
    }

    /** Loses what some nodes send to others, in place of whatever the senders were losing before. */
    public static void block(Collection<LocalService> from, Collection<LocalService> to) {
        from.forEach(node -> of(node).set(UNREACHABLE, bits(to)));
    }

    /** Loses the larger packets on the connections that some nodes open to others, in place of any earlier limits. */
    public static void limitPackets(
            Collection<LocalService> from, Collection<LocalService> to, int mostSent, int mostReceived) {
        for (LocalService node : from) {
            Switches switches = of(node);
            switches.set(LIMITED, 0);
            switches.set(MOST_SENT, mostSent);
            switches.set(MOST_RECEIVED, mostReceived);
            switches.set(LIMITED, bits(to));
        }
    }

    public static void split(Collection<LocalService> side, Collection<LocalService> otherSide) {
        block(side, otherSide);
        block(otherSide, side);
    }

    /** Makes the node halt the next time that a commit reaches a point, or with null, disarms it. */
    public void crashAt(@Nullable CrashPoint point) {
        set(CRASH_POINT, point == null ? 0 : point.code);
    }

    public void stallArchive(boolean stalled) {
        set(ARCHIVE_STALLED, stalled ? 1 : 0);
    }

    boolean isArchiveStalled() {
        return get(ARCHIVE_STALLED) != 0;
    }

    void delaySyncs(Duration delay) {
        set(SYNC_DELAY, delay.toMillis());
    }

    void awaitSlowDisk() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(get(SYNC_DELAY)));
    }

    long clockOffsetMillis() {
        return get(CLOCK_OFFSET);
    }

    boolean mayReach(String peer) {
        return (get(UNREACHABLE) & bit(peer)) == 0;
    }

    boolean passes(String peer, boolean outgoing, int bytes) {
        return (get(LIMITED) & bit(peer)) == 0 || bytes <= get(outgoing ? MOST_SENT : MOST_RECEIVED);
    }

    void reach(CrashPoint point) {
        if (get(CRASH_POINT) == point.code) {
            Runtime.getRuntime().halt(137);
        }
    }

    private static long bits(Collection<LocalService> nodes) {
        return nodes.stream().mapToLong(node -> bit(node.id())).sum();
    }

    private static long bit(String node) {
        return 1L << Integer.parseInt(node.substring(1));
    }

    private long get(long offset) {
        return (long) LONG.getVolatile(file, offset);
    }

    private void set(long offset, long value) {
        LONG.setVolatile(file, offset, value);
    }
}
