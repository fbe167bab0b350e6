package io.waybill.harness.faults.region;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import io.waybill.harness.faults.region.RegionRecord.Commit;
import io.waybill.harness.faults.region.RegionRecord.GivenUp;
import io.waybill.harness.http.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Holds a {@link RegionRecord} against what a promotion promises. */
final class RegionCheck {
    /** How far the ledger's time may be from the clients' clock. */
    private static final Duration CLOCK_ERROR = Duration.ofSeconds(1);

    private final RegionRecord record;
    private final Map<String, Multiset<Long>> promoted;
    private final Map<String, Multiset<Long>> redone;
    private final Multimap<Long, GivenUp> named = LinkedHashMultimap.create();
    private final List<String> violations = new ArrayList<>();

    private RegionCheck(RegionRecord record) {
        this.record = record;
        this.promoted = counted(record.promoted());
        this.redone = counted(record.redone());
        record.givenUp().forEach(part -> named.put(part.id(), part));
    }

    static List<String> violationsIn(RegionRecord record) {
        RegionCheck check = new RegionCheck(record);
        record.missingFiles().forEach(file -> check.violations.add("A load names the missing file " + file));
        record.commits().forEach(check::check);
        check.checkOrigins();
        check.checkReasons();
        return check.violations;
    }

    private void check(Commit commit) {
        List<Integer> times = timesIn(promoted, commit);
        boolean isKept = times.stream().anyMatch(count -> count > 0);
        require(commit, times.stream().allMatch(count -> count <= 1), "has landed twice");
        require(commit, times.stream().distinct().count() == 1, "is in only some of its tables");
        require(commit, !isKept || !Answer.refuses(commit.status()), "was refused, and has landed");
        if (isKept) {
            require(commit, commit.resent() == 200 && commit.wasReplayed(), "is kept, and its key was not replayed");
            require(commit, !named.containsKey(commit.id()), "is kept, and named as given up");
        } else if (!Answer.refuses(commit.status())) {
            require(commit, commit.resent() == 422, "is given up, and its key got " + commit.resent());
            Set<String> tables =
                    named.get(commit.id()).stream().map(GivenUp::table).collect(Collectors.toSet());
            boolean wasArchived = commit.status() == 200
                    && commit.answeredMillis() < record.archiveUntilMillis() - CLOCK_ERROR.toMillis();
            require(
                    commit,
                    tables.containsAll(commit.tables()) || (tables.isEmpty() && !wasArchived),
                    "is given up, and the report does not name it");
        }
        require(
                commit,
                timesIn(redone, commit).stream().allMatch(count -> count == 1),
                "is not in each of its tables once after its job ran again");
    }

    private void checkOrigins() {
        Map<Long, Commit> sent = Maps.uniqueIndex(record.commits(), Commit::id);
        promoted.forEach((table, ids) -> ids.elementSet().stream()
                .filter(id -> !sent.containsKey(id) || !sent.get(id).tables().contains(table))
                .forEach(id -> violations.add("Table %s has commit %d, which nobody sent to it".formatted(table, id))));
    }

    /** Each table has its newest whole state only if nothing was given up without need. The report is in the log's order. */
    private void checkReasons() {
        Set<String> stopped = new HashSet<>();
        for (Collection<GivenUp> parts : named.asMap().values()) {
            boolean isNeeded = parts.stream()
                    .anyMatch(part -> part.isPastAGap()
                            || record.lackedFiles().contains(part.lacks())
                            || stopped.contains(part.table()));
            if (!isNeeded) {
                violations.add("Commit %d is given up, though it is whole and follows no other that is"
                        .formatted(parts.iterator().next().id()));
            }
            parts.forEach(part -> stopped.add(part.table()));
        }
    }

    private void require(Commit commit, boolean holds, String otherwise) {
        if (!holds) {
            violations.add("Commit %d %s: %s".formatted(commit.id(), otherwise, commit));
        }
    }

    private static List<Integer> timesIn(Map<String, Multiset<Long>> tables, Commit commit) {
        return commit.tables().stream()
                .map(table -> tables.getOrDefault(table, ImmutableMultiset.of()).count(commit.id()))
                .toList();
    }

    private static Map<String, Multiset<Long>> counted(Map<String, List<Long>> tables) {
        return Map.copyOf(Maps.transformValues(tables, ImmutableMultiset::copyOf));
    }
}
