package io.waybill.harness.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.history.Write;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadCheckTest {
    private final History history = new History();

    @Test
    void workBetweenTwoMarksDoesNotCountAndNeitherDoItsLaterRepeats() {
        for (int i = 0; i < 20; i++) {
            history.writes().add(new Write("stock", "row " + i, List.of("t"), Write.Belief.ACKNOWLEDGED));
            add(Call.Kind.LOAD, "load " + i, 15);
            add(Call.Kind.CHANGE, "change " + i, 15);
            add(Call.Kind.CHANGE, "change " + i, 25);
            add(Call.Kind.CHANGE, "change " + i, 26);
        }

        assertThat(violationsIn(history.without(new History.Mark(30, 20), new History.Mark(40, 20))))
                .isEmpty();
        assertThat(violationsIn(history.without(new History.Mark(10, 0), new History.Mark(20, 20))))
                .asString()
                .contains("0 commits, 0 loads and 0 repeats", "no commit by stock");
    }

    private void add(Call.Kind kind, String request, long sent) {
        Call.Result done = new Call.Result(200, "", null, null, Map.of());
        history.calls()
                .add(new Call(URI.create("http://127.0.0.1"), kind, request, 0, List.of(), sent, sent + 1, done));
    }

    private static List<Violation> violationsIn(History history) {
        List<Violation> found = new ArrayList<>();
        LoadCheck.check(history, Set.of("stock"), 1, found::add);
        return found;
    }
}
