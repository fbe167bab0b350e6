package io.waybill.harness.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Group.Phase;
import io.waybill.harness.bench.workload.Workload.Range;
import io.waybill.harness.bench.workload.Workload.TableSet;
import io.waybill.storage.Storage;
import io.waybill.tables.state.Profile;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * All that worker processes, the check and the report need to know about a run.
 *
 * @param root the location under which its tables lie
 * @param storage the properties of the FileIO that reaches them
 * @param keysLoadedAtMillis the time from which the ages of the existing keys count, or 0 if none were loaded
 * @param firstOperation above 0 if earlier runs have had the tables, whose files are named after lower numbers
 * @param operated whether an operator applies its faults
 * @param notes where the run differs from what its file asks for
 */
public record Run(
        String name,
        Workload workload,
        Mode mode,
        Target target,
        String namespace,
        String root,
        Map<String, String> storage,
        long keysLoadedAtMillis,
        long firstOperation,
        boolean operated,
        List<String> notes,
        @Nullable Run rehearsal) {

    /**
     * The catalog under test, and the Iceberg properties with which clients reach it and its files.
     *
     * @param tokens by the workload's names for its principals
     */
    public record Target(List<URI> uris, boolean waybill, Map<String, String> properties, Map<String, String> tokens) {
        public Target(List<URI> uris, boolean waybill, Map<String, String> properties) {
            this(uris, waybill, properties, Map.of());
        }

        /** A copy of the properties, with the worker's own token if it has one. */
        public Map<String, String> propertiesFor(Habits worker) {
            Map<String, String> own = new HashMap<>(properties);
            if (tokens.containsKey(worker.principal())) {
                own.put("token", tokens.get(worker.principal()));
            }
            return own;
        }
    }

    private static final double REAL_SHARE = 0.05;
    private static final double REAL_RATE = 3;

    /** The workload, with the groups of the real clients that run beside it on their default settings. */
    public Workload driven() {
        Workload stocked = withStockGroup();
        boolean sampled = target.waybill() && mode.closedLoop() == 0 && !mode.oneEach();
        return stocked.plus(
                List.of(),
                stocked.groups().stream()
                        .filter(group -> sampled && runsStock(group))
                        .flatMap(group -> Stream.of(Group.Client.ICEBERG_DEFAULTS, Group.Client.ICEBERG_KEYLESS)
                                .map(client -> group.sample(
                                        client, (workload.groups().contains(group) ? realShare(group) : 1) / 2)))
                        .toList());
    }

    private static double realShare(Group group) {
        return Math.min(REAL_SHARE, REAL_RATE / group.peakRate());
    }

    /** If no group is stock, the real clients get one, on a table of its own. */
    private Workload withStockGroup() {
        if (workload.groups().stream().anyMatch(this::runsStock)) {
            return workload;
        }
        TableSet set = new TableSet(namespace, 1, new Range(30, 30), new Range(20, 20), 2, false, 1);
        Group group = new Group(
                Group.Engine.NOTEBOOK,
                1,
                Group.Client.STOCK,
                List.of(set.name()),
                0,
                0,
                List.of(new Phase(0, REAL_RATE)),
                new TreeMap<>(Map.of(Operation.APPEND, 1.0, Operation.LOAD, 1.0)),
                new Habits(Retry.EXPONENTIAL, 5_000, 0, 0, 0, ""),
                Group.Output.PLAIN);
        return workload.plus(List.of(set), List.of(group));
    }

    /** The addresses of its S3 servers, of which Waybill's blob service may have several. */
    public List<URI> storageEndpoints() {
        return endpointsOf(storage);
    }

    public static List<URI> endpointsOf(Map<String, String> storage) {
        String listed = storage.getOrDefault("s3.shards", storage.getOrDefault("s3.endpoint", ""));
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(listed)
                .map(URI::create)
                .toList();
    }

    public boolean reusesTables() {
        return firstOperation > 0;
    }

    /** Differs between two runs in one namespace if their tables do. */
    public String tablesFingerprint() {
        List<TableSet> sets = driven().sets();
        List<?> tables = List.of(
                workload.seed(),
                sets,
                sets.stream().map(set -> new TreeMap<>(propertiesOf(set))).toList());
        return UUID.nameUUIDFromBytes(tables.toString().getBytes(UTF_8)).toString();
    }

    public FileIO openStorage() {
        return Storage.open(root, storage);
    }

    /** Whether the group is one of the file's. */
    public boolean counts(int group) {
        return group < workload.groups().size();
    }

    /** Another catalog cannot serve Waybill's client, so there every group is stock. */
    public boolean runsStock(Group group) {
        return group.client() != Group.Client.NATIVE || !target.waybill();
    }

    public Schedule schedule(int index, Layout layout) {
        Workload driven = driven();
        Group group = driven.groups().get(index);
        // In a closed loop the rate is only a limit.
        double share = mode.closedLoop() > 0 ? 0.001 : realShare(group);
        double sample = runsStock(group) && !mode.oneEach() && !mode.realStock() ? share : 0;
        return new Schedule(
                driven,
                index,
                layout.tablesOf(group.tables()),
                counts(index) ? sample : group.client().isUnaided() ? 0 : 1,
                firstOperation);
    }

    public Layout layout() {
        return new Layout(driven(), namespace, root, this::propertiesOf);
    }

    private Map<String, String> propertiesOf(TableSet set) {
        Map<String, String> properties = new HashMap<>();
        if (mode.strict() || !mode.defaults()) {
            properties.put("waybill.rebase.enabled", Boolean.toString(!mode.strict()));
            properties.put("waybill.rebase.no-merges", "true");
            properties.put("waybill.rebase.no-overwrites", "true");
        } else if (set.name().equals("hot") && target.waybill()) {
            properties.put(Profile.PROPERTY, Profile.STREAMING);
            properties.put("waybill.history.window-ms", "10000");
            properties.put(Profile.UPKEEP, "false"); // The data files are placeholders.
        }
        // Else the tables would inherit the catalog's retention, of which the check knows nothing.
        properties.put("waybill.expire.enabled", "false");
        properties.putAll(mode.tableProperties());
        return Map.copyOf(properties);
    }
}
