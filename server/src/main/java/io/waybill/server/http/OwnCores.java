package io.waybill.server.http;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/**
 * How busy the cores are on which the calling thread may run. The JVM knows of a container's limits, but takes a node that
 * is pinned with {@code taskset} or systemd's {@code CPUAffinity} to have the whole machine.
 */
public final class OwnCores {
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

    // Columns of a core's line in /proc/stat. Those after the last repeat a part of the others.
    private static final int IDLE = 4;
    private static final int WAITING_FOR_DISK = 5;
    private static final int STOLEN = 8;
    private static final int LAST = STOLEN;

    private final Path proc;
    private BitSet cores = new BitSet();
    private long ticks;
    private long idleTicks;
    private long stolenTicks;
    private double stolen;

    public OwnCores(Path proc) {
        this.proc = proc;
    }

    /** The share that was in use since the last call. It is 0 if that is not known, as on a system other than Linux. */
    public double load() {
        try {
            return load(allowed(), Files.readAllLines(proc.resolve("stat")));
        } catch (IOException _) {
            return 0;
        }
    }

    /** The part of the last {@link #load} for which the host ran another machine. */
    public double stolen() {
        return stolen;
    }

    private double load(BitSet allowed, List<String> stat) {
        long all = 0;
        long idle = 0;
        long taken = 0;
        for (String line : stat) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                List<String> words = WORDS.splitToList(line.substring("cpu".length()));
                for (int column = 1; column <= LAST && allowed.get(Integer.parseInt(words.getFirst())); column++) {
                    long value = Long.parseLong(words.get(column));
                    all += value;
                    idle += column == IDLE || column == WAITING_FOR_DISK ? value : 0;
                    taken += column == STOLEN ? value : 0;
                }
            }
        }
        double load = allowed.equals(cores) && all > ticks ? 1 - (double) (idle - idleTicks) / (all - ticks) : 0;
        stolen = load > 0 ? (taken - stolenTicks) / (load * (all - ticks)) : 0;
        stolenTicks = taken;
        cores = allowed;
        ticks = all;
        idleTicks = idle;
        return load;
    }

    private BitSet allowed() throws IOException {
        BitSet allowed = new BitSet();
        for (String line : Files.readAllLines(proc.resolve("thread-self/status"))) {
            if (line.startsWith(ALLOWED)) {
                for (String range : Splitter.on(',').trimResults().split(line.substring(ALLOWED.length()))) {
                    List<String> ends = Splitter.on('-').splitToList(range);
                    allowed.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
                }
            }
        }
        return allowed;
    }
}
