package io.waybill.harness.bench.log;

import com.google.common.base.Ascii;
import io.waybill.harness.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Counts things that went wrong by kind, and keeps the first few of each. */
public final class Findings {
    private static final int EXAMPLES = 3;

    public record Finding(String kind, long count, List<String> examples) {
        Finding plus(Finding more) {
            List<String> kept = new ArrayList<>(examples);
            more.examples.stream().limit(EXAMPLES - kept.size()).forEach(kept::add);
            return new Finding(kind, count + more.count, kept);
        }
    }

    private final TreeMap<String, Finding> byKind = new TreeMap<>();

    public void add(Breach breach, String example) {
        add(Workload.spell(breach), example);
    }

    public void add(String kind, String example) {
        add(new Finding(kind, 1, List.of(Ascii.truncate(example, 400, "..."))));
    }

    public synchronized void add(Finding finding) {
        byKind.merge(finding.kind(), finding, Finding::plus);
    }

    public synchronized List<Finding> list() {
        return List.copyOf(byKind.values());
    }

    public long count() {
        return list().stream().mapToLong(Finding::count).sum();
    }
}
