package io.waybill.harness.faults;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Multiset;
import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.history.Write;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.apache.iceberg.util.JsonUtil;

/** What a run did and found. */
record Report(History history, List<Violation> violations, Multiset<String> failures, Multiset<String> racingExpiries) {
    private static final int EXAMPLES = 3;

    /** Writes the evidence, one JSON object a line. */
    void save(Path file) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            for (Collection<?> entries :
                    List.of(violations, history.cuts(), history.calls(), history.writes(), history.sightings())) {
                for (Object entry : entries) {
                    out.write(JsonUtil.mapper().writeValueAsString(entry) + "\n");
                }
            }
        }
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        history.calls().stream()
                .collect(groupingBy(
                        Call::kind,
                        TreeMap::new,
                        groupingBy(call -> call.result().status(), TreeMap::new, counting())))
                .forEach((kind, statuses) -> text.append("%-26s by status: %s%n".formatted(kind, statuses)));
        history.writes().stream()
                .collect(groupingBy(Write::writer, TreeMap::new, groupingBy(Write::belief, TreeMap::new, counting())))
                .forEach((writer, beliefs) -> text.append("%-26s %s%n".formatted(writer, beliefs)));
        text.append("%-26s %s%n".formatted("Racing stock expiries", racingExpiries));
        text.append("%-26s %s%n%n".formatted("Ended before a commit", failures));
        for (Promise promise : Promise.values()) {
            List<Violation> broken =
                    violations.stream().filter(one -> one.promise() == promise).toList();
            text.append("%-8s %s%n".formatted(broken.isEmpty() ? "held" : "BROKEN", promise.text()));
            broken.stream().limit(EXAMPLES).forEach(one -> text.append("%n    %s%n".formatted(one.evidence())));
            if (broken.size() > EXAMPLES) {
                text.append("%n    and %d more%n".formatted(broken.size() - EXAMPLES));
            }
        }
        return text.toString();
    }
}
