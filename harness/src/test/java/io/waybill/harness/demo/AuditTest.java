package io.waybill.harness.demo;

import static io.waybill.harness.demo.Commit.Outcome.ACKNOWLEDGED;
import static io.waybill.harness.demo.Commit.Outcome.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.harness.demo.Audit.Contents;
import io.waybill.harness.demo.Audit.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The demo's verdict is worth something only if each kind of damage changes it. */
class AuditTest {
    private final Batch first = new Batch("a", "first", 3);
    private final Batch second = new Batch("a", "second", 2);
    private final Batch other = new Batch("b", "other", 2);
    private final List<Commit> commits = new ArrayList<>(List.of(
            new Commit("one", List.of(first), List.of(), ACKNOWLEDGED, true, 0),
            new Commit("two", List.of(second, other), List.of(first), ACKNOWLEDGED, true, 0)));
    private final Contents a = contents(second, new Step(1, 0, "one"), new Step(2, 1, "two"));
    private final Contents b = contents(other, new Step(3, 0, "two"));

    @Test
    void acceptsTablesThatMatchTheRecord() {
        assertThat(broken()).isEmpty();
    }

    @Test
    void seesALostRow() {
        a.rows().remove(Audit.valuesOf(second.rows().getFirst()));
        assertThat(broken()).singleElement().asString().contains("1 missing, 0 extra");
    }

    @Test
    void seesARepeatedRow() {
        a.rows().add(Audit.valuesOf(second.rows().getFirst()));
        assertThat(broken()).singleElement().asString().contains("0 missing, 1 extra");
    }

    @Test
    void seesARefusedCommitThatLanded() {
        commits.set(1, new Commit("two", List.of(second, other), List.of(first), REFUSED, false, 0));
        assertThat(broken()).singleElement().asString().contains("3 missing, 4 extra");
    }

    @Test
    void seesAFork() {
        a.history().set(1, new Step(2, 0, "two"));
        assertThat(broken()).singleElement().asString().contains("1 forks");
    }

    @Test
    void seesHalfATransaction() {
        b.history().clear();
        assertThat(broken()).singleElement().asString().contains("1 in part");
    }

    @Test
    void seesAStaleLoad() {
        commits.set(0, new Commit("one", List.of(first), List.of(), ACKNOWLEDGED, false, 0));
        assertThat(broken()).singleElement().asString().contains("1 stale");
    }

    private List<String> broken() {
        return new Audit(commits, Map.of("a", a, "b", b))
                .findings().stream()
                        .filter(finding -> !finding.held())
                        .map(Finding::evidence)
                        .toList();
    }

    private static Contents contents(Batch batch, Step... history) {
        Multiset<List<Object>> rows = HashMultiset.create();
        batch.rows().forEach(row -> rows.add(Audit.valuesOf(row)));
        return new Contents(rows, new ArrayList<>(List.of(history)));
    }
}
