package io.waybill.harness.faults.check;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.Call.Kind;
import io.waybill.harness.faults.history.Call.Part;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.protocol.Checks;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that each request has one outcome, and that the outcome is the truth. */
final class OutcomeCheck {
    private static final Pattern LOCATION = Pattern.compile("(\\S+://\\S+) does not exist");
    private static final Pattern RIVAL =
            Pattern.compile(Checks.FAILED + ".* (?<file>\\S+), in snapshot (?<snapshot>-?\\d+)$");

    private final Map<String, List<Call>> copies;
    private final SetMultimap<String, String> requestsByPayload = HashMultimap.create();
    private final Lineage lineage;
    private final FinalState state;
    private final Consumer<Violation> found;

    OutcomeCheck(Collection<Call> calls, Lineage lineage, FinalState state, Consumer<Violation> found) {
        this.copies = calls.stream()
                .filter(call -> call.kind() != Kind.LOAD)
                .sorted(Comparator.comparingLong(Call::ended))
                .collect(groupingBy(Call::request));
        calls.forEach(call -> call.parts().forEach(part -> requestsByPayload.put(part.payload(), call.request())));
        this.lineage = lineage;
        this.state = state;
        this.found = found;
    }

    void check() {
        for (List<Call> calls : copies.values()) {
            List<Call> settled = calls.stream().filter(Call::settled).toList();
            if (!settled.isEmpty()) {
                Call first = settled.getFirst();
                settled.forEach(later -> compare(first, later));
                checkKeyAge(first);
                checkGrounds(first);
                first.parts().forEach(part -> checkRefusal(first, part));
            }
        }
    }

    private void compare(Call first, Call later) {
        boolean same = later.kind() == Kind.LOOK_UP ? sameAccount(first, later) : sameReply(first, later);
        if (!same) {
            found.accept(Promise.SAME_OUTCOME.broken("first %s, then %s", first, later));
        }
    }

    /** {@link ReplayCheck} compares the tables that they show. */
    private static boolean sameReply(Call first, Call later) {
        return first.result().status() == later.result().status()
                && Objects.equals(first.result().snapshotId(), later.result().snapshotId())
                && (first.result().body() == null) == (later.result().body() == null);
    }

    private static boolean sameAccount(Call first, Call lookUp) {
        return first.succeeded()
                ? lookUp.succeeded()
                        && Objects.equals(
                                first.result().snapshotId(), lookUp.result().snapshotId())
                : !lookUp.result().error().equals("unseen")
                        && first.result().status() == lookUp.result().status();
    }

    private void checkKeyAge(Call call) {
        String error = call.result().error();
        boolean refusedForAge = error.contains("KeyExpired") || error.contains("future");
        if (refusedForAge != (call.keyAgeHours() >= 24)) {
            found.accept(Promise.KEY_LIFETIME.broken("%s", call));
        }
    }

    /** The load's commits are well-formed and its tables exist. But a late copy's files may have been deleted since. */
    private void checkGrounds(Call call) {
        if (call.refused() && call.result().status() != 409 && !call.parts().isEmpty() && !failedItsChecks(call)) {
            Matcher file = LOCATION.matcher(call.result().error());
            if (!file.find() || state.fileExists().test(file.group(1))) {
                found.accept(Promise.NO_FALSE_REFUSAL.broken("%s", call));
            }
        }
    }

    /**
     * For a commit that sent its checks, a conflict is a 400. It must name a snapshot that its writer had not seen, by
     * which another commit had changed the partition that this one replaces.
     */
    private boolean failedItsChecks(Call call) {
        Part part = call.parts().getFirst();
        Long from = part.checkedFrom();
        Matcher named = RIVAL.matcher(call.result().error());
        if (call.result().status() != 400 || from == null || part.partition() == null || !named.find()) {
            return false;
        }
        // An append that leaves its snapshot's id to the catalog is known by its file.
        return lineage.mayBeLater(part.table(), Long.parseLong(named.group("snapshot")), from)
                && (mayHaveOvertaken(named.group("snapshot"), call) || mayHaveOvertaken(named.group("file"), call));
    }

    /** Whether another commit with this payload may have changed the loser's partition before the loser was answered. */
    private boolean mayHaveOvertaken(String payload, Call loser) {
        Part lost = loser.parts().getFirst();
        return !payload.equals(lost.payload())
                && requestsByPayload.get(payload).stream()
                        .filter(request -> !wasRefused(request))
                        .flatMap(request -> copies.getOrDefault(request, List.of()).stream())
                        .filter(rival -> rival.sent() < loser.ended())
                        .flatMap(rival -> rival.parts().stream())
                        .anyMatch(part -> part.payload().equals(payload)
                                && part.table().equals(lost.table())
                                && Objects.equals(part.partition(), lost.partition()));
    }

    private void checkRefusal(Call call, Part part) {
        Collection<String> attempts = requestsByPayload.get(part.payload());
        // A client that rebuilds keeps its snapshot id, so the snapshot may be another attempt's.
        if (call.refused() && lineage.landed(part) != null && attempts.stream().allMatch(this::wasRefused)) {
            found.accept(Promise.REFUSAL_IS_FINAL.broken("%s landed as %s", call, lineage.landed(part)));
        }
        if (call.result().error().contains("AlreadyCommitted") && attempts.size() == 1) {
            found.accept(Promise.SAME_OUTCOME.broken("a request collided with itself: %s", call));
        }
    }

    private boolean wasRefused(String request) {
        return copies.getOrDefault(request, List.of()).stream().anyMatch(Call::refused);
    }
}
