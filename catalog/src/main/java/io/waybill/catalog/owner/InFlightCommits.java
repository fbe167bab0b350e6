package io.waybill.catalog.owner;

import io.waybill.ledger.Ledger;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Superseded;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/** The commits that this node is working on, whose files may be about to become live. */
final class InFlightCommits {
    private final Ledger ledger;
    private final ConcurrentMap<TableIdentifier, Set<Commit>> byTable = new ConcurrentHashMap<>();

    /** Those that an attempt has refused for a rival's sake. */
    private final Set<UUID> yielded = ConcurrentHashMap.newKeySet();

    /** By the key of each: the files that others were told they may delete, while its own had yet to be read. */
    private final ConcurrentMap<UUID, List<Set<String>>> forfeited = new ConcurrentHashMap<>();

    private final Set<UUID> unread = ConcurrentHashMap.newKeySet();

    InFlightCommits(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Counts a commit among them while the work lasts, unless it is sure to be refused. */
    <T> T during(Commit commit, Supplier<T> work) {
        List<TableChange> changes = commit.refusal() == null ? commit.changes() : List.of();
        forfeited.put(commit.ticket().key(), List.of());
        unread.add(commit.ticket().key());
        changes.forEach(change -> byTable.compute(change.name(), (_, known) -> {
            Set<Commit> commits = known != null ? known : Collections.newSetFromMap(new IdentityHashMap<>());
            commits.add(commit);
            return commits;
        }));
        try {
            return work.get();
        } finally {
            yielded.remove(commit.ticket().key());
            noteRead(commit);
            changes.forEach(change -> byTable.computeIfPresent(change.name(), (_, commits) -> {
                commits.remove(commit);
                return commits.isEmpty() ? null : commits;
            }));
            forfeited.remove(commit.ticket().key());
        }
    }

    /** From now on its files are known. */
    void noteRead(Commit commit) {
        unread.remove(commit.ticket().key());
    }

    /** Whether another request was told that it may delete one of this commit's files, before those were known. */
    boolean isForfeited(Commit commit) {
        List<Set<String>> others = forfeited.getOrDefault(commit.ticket().key(), List.of());
        return !others.isEmpty()
                && commit.changes().stream()
                        .flatMap(change -> change.change().knownFiles())
                        .map(Locations::canonical)
                        .anyMatch(file -> others.stream().anyMatch(files -> files.contains(file)));
    }

    /**
     * Whether another undecided commit is known to add one of these files to the table. One whose files are not
     * known yet {@linkplain #isForfeited forfeits} them, since waiting for it would hold up every conflict.
     *
     * @throws Superseded if all such have given way, and will soon be decided. Otherwise none would be tried again
     */
    boolean add(TableIdentifier table, Set<String> canonicalFiles, Commit own) {
        Stream.Builder<Commit> others = Stream.builder();
        Set<UUID> unknown = new HashSet<>();
        byTable.computeIfPresent(table, (_, commits) -> {
            commits.forEach(others);
            commits.stream()
                    .map(other -> other.ticket().key())
                    .filter(unread::contains)
                    .forEach(unknown::add);
            return commits;
        });
        List<UUID> undecided = others.build()
                .filter(other -> !other.ticket().key().equals(own.ticket().key()))
                .filter(other -> other.changes().stream()
                        .filter(change -> change.name().equals(table))
                        .flatMap(change -> change.change().knownFiles())
                        .map(Locations::canonical)
                        .anyMatch(canonicalFiles::contains))
                .map(other -> other.ticket().key())
                .filter(key -> ledger.record(key) == null)
                .toList();
        if (undecided.isEmpty()) {
            if (!canonicalFiles.isEmpty()) {
                unknown.forEach(key -> forfeited.computeIfPresent(
                        key,
                        (_, earlier) -> Stream.concat(earlier.stream(), Stream.of(canonicalFiles))
                                .toList()));
            }
            return false;
        }
        if (yielded.containsAll(undecided) && !yielded.contains(own.ticket().key())) {
            throw new Superseded();
        }
        yielded.add(own.ticket().key());
        return true;
    }
}
