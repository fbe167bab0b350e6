package io.waybill.harness.bench.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.waybill.harness.bench.check.FinalTable.Link;
import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Workload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Holds one final table against what the workers were told about it. Snapshots expire and files are rewritten, so the
 * test of whether a change landed is its files: each must be live exactly once, unless a later change removed it.
 */
final class TableCheck {
    /** One operation's part in this table's history, and how many data files it adds. */
    record Deed(Event event, Effect effect, int shard, int dataFiles) {
        Operation operation() {
            return event.operation();
        }

        /** Its data files, or else its delete file. */
        LongStream added() {
            return IntStream.range(0, Math.max(1, dataFiles)).mapToLong(index -> Layout.file(event.id(), index));
        }

        List<Long> removed() {
            return effect.files().stream()
                    .skip(operation() == Operation.DELETE ? 1 : 0)
                    .toList();
        }

        @Override
        public String toString() {
            return Workload.spell(operation()) + " " + event.id();
        }
    }

    private final FinalTable table;
    private final List<Deed> commits;
    private final BiConsumer<Breach, String> report;
    private final ListMultimap<Long, Deed> removers = ArrayListMultimap.create();
    private final NavigableMap<Long, Deed> bySequence = new TreeMap<>();
    private final Map<Long, Long> retained = new HashMap<>();
    private final Set<Long> chosen = new HashSet<>();

    TableCheck(FinalTable table, List<Deed> deeds, BiConsumer<Breach, String> report) {
        this.table = table;
        this.commits =
                deeds.stream().filter(deed -> deed.operation().isCommit()).toList();
        this.report = report;
        table.chain().forEach(link -> retained.put(link.snapshotId(), link.sequence()));
        for (Deed deed : commits) {
            chosen.addAll(deed.effect().files());
            if (deed.event().mayHaveLanded()) {
                deed.removed().forEach(file -> removers.put(file, deed));
            }
        }
    }

    void run(LongStream startingFiles) {
        table.missing().forEach(path -> report.accept(Breach.MISSING_FILE, path));
        checkChain();
        table.live().entrySet().stream()
                .filter(file -> file.getCount() > 1)
                .forEach(file -> report.accept(
                        Breach.APPLIED_TWICE,
                        "file " + file.getElement() + " is listed " + file.getCount() + " times"));
        startingFiles
                .filter(this::isLost)
                .forEach(file -> report.accept(Breach.LOST, "starting file " + file + " is gone"));
        commits.forEach(this::checkOutcome);
        commits.stream()
                .filter(deed -> deed.event().done() && deed.operation().addsSnapshot())
                .forEach(this::place);
        bySequence.forEach(this::checkValidity);
        commits.forEach(this::checkBase);
    }

    /** Whether the change is in the table, or empty if later changes have removed the evidence either way. */
    Optional<Boolean> landed(Deed deed) {
        long id = deed.event().id();
        if (deed.operation() == Operation.SCHEMA_CHANGE) {
            return Optional.of(table.columns().contains(Layout.columnOf(id)));
        }
        if (deed.added().anyMatch(file -> table.live().contains(file) || (chosen.contains(file) && !isLost(file)))
                || (deed.operation() == Operation.UPSERT && table.live().contains(equalityDeletes(deed)))) {
            return Optional.of(true);
        }
        // A delete file may be dropped once its data file has gone. A delete that gave up while it planned has chosen
        // none.
        boolean moot = deed.operation() == Operation.DELETE
                && !deed.effect().files().isEmpty()
                && !table.live().contains(deed.effect().files().getFirst());
        return moot || deed.operation() == Operation.EXPIRE ? Optional.empty() : Optional.of(false);
    }

    private boolean isLost(long file) {
        return !table.live().contains(file)
                && removers.get(file).stream()
                        .noneMatch(
                                remover -> table.live().contains(remover.event().id())
                                        || removers.containsKey(remover.event().id()));
    }

    private void checkChain() {
        List<Link> chain = table.chain();
        if (chain.size() < table.snapshots()) {
            report.accept(
                    Breach.FORKED_HISTORY,
                    table.snapshots() - chain.size() + " snapshots are no ancestors of the head");
        }
        for (int i = 1; i < chain.size(); i++) {
            if (chain.get(i).sequence() >= chain.get(i - 1).sequence()) {
                report.accept(Breach.FORKED_HISTORY, chain.get(i - 1) + " is the child of " + chain.get(i));
            }
        }
    }

    private void checkOutcome(Deed deed) {
        Event event = deed.event();
        Optional<Boolean> landed = landed(deed);
        if (event.done() && (!landed.orElse(true) || deed.effect().seen() > table.lastSequence())) {
            report.accept(Breach.LOST, deed + " was acknowledged");
        }
        if (!event.mayHaveLanded() && landed.orElse(false)) {
            report.accept(Breach.APPLIED_THOUGH_REFUSED, deed + " is in the table");
        }
        if (landed.orElse(false) && deed.dataFiles() > 0) {
            checkWhole(deed);
        }
        if (Set.copyOf(deed.effect().files()).size() < deed.effect().files().size()) {
            report.accept(Breach.APPLIED_TWICE, deed + " found a file listed twice");
        }
        if (event.done()) {
            deed.removed().stream()
                    .filter(table.live()::contains)
                    .forEach(file -> report.accept(
                            Breach.APPLIED_TWICE, "file " + file + " is live after " + deed + " removed it"));
        }
    }

    private void checkWhole(Deed deed) {
        deed.added()
                .filter(this::isLost)
                .findFirst()
                .ifPresent(file -> report.accept(Breach.LOST, deed + " landed without file " + file));
        // Equality deletes may be dropped once no older data is left for them to apply to.
        if (deed.operation() == Operation.UPSERT
                && !table.live().contains(equalityDeletes(deed))
                && table.oldestData().getOrDefault(deed.effect().partition(), Long.MAX_VALUE) < sequenceOf(deed)) {
            report.accept(Breach.LOST, "the equality deletes of " + deed + " are gone");
        }
    }

    private static long equalityDeletes(Deed upsert) {
        return Layout.file(upsert.event().id(), upsert.dataFiles());
    }

    /** The sequence of the change's snapshot, or 0 if neither its worker nor the table tells. */
    long sequenceOf(Deed deed) {
        return deed.effect().sequence() > 0
                ? deed.effect().sequence()
                : retained.getOrDefault(deed.effect().snapshotId(), 0L);
    }

    private void checkBase(Deed deed) {
        long sequence = sequenceOf(deed);
        List<Long> bases = deed.effect().bases();
        if (sequence > 0 && !bases.isEmpty() && !bases.contains(sequence - 1)) {
            report.accept(
                    Breach.APPLIED_ON_ANOTHER_BASE,
                    deed + " asserted " + bases + " and landed on sequence " + (sequence - 1));
        }
    }

    /** Each acknowledged snapshot has a place of its own in the one history. */
    private void place(Deed deed) {
        Long found = retained.get(deed.effect().snapshotId());
        long sequence = sequenceOf(deed);
        if (sequence == 0) {
            return;
        }
        boolean expired =
                table.chain().isEmpty() || sequence < table.chain().getLast().sequence();
        Deed rival = bySequence.put(sequence, deed);
        if (rival != null) {
            report.accept(Breach.FORKED_HISTORY, deed + " and " + rival + " both have sequence " + sequence);
        } else if (found == null ? !expired : found != sequence) {
            report.accept(Breach.FORKED_HISTORY, deed + " is not in the head's history at sequence " + sequence);
        }
    }

    /** Nothing that invalidates a change may have landed between its plan and its commit. */
    private void checkValidity(long sequence, Deed deed) {
        Effect effect = deed.effect();
        if (effect.files().isEmpty() || effect.plannedAt() >= sequence) {
            return;
        }
        bySequence.subMap(effect.plannedAt(), false, sequence, false).values().stream()
                .filter(other -> other.effect().partition() == effect.partition() && invalidates(other, deed))
                .findFirst()
                .ifPresent(other -> report.accept(Breach.APPLIED_THOUGH_INVALID, deed + " landed after " + other));
    }

    boolean invalidates(Deed earlier, Deed later) {
        boolean sameFile =
                earlier.effect().files().stream().anyMatch(later.effect().files()::contains);
        return switch (later.operation()) {
            case OVERWRITE -> sameFile || earlier.effect().files().isEmpty();
            case DELETE -> sameFile && (earlier.operation() != Operation.DELETE || table.vectors());
            default -> sameFile;
        };
    }
}
