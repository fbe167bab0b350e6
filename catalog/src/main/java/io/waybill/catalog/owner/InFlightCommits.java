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

/**
 * The commits that this node is working on, whose files may be about to become live. {@link Pipeline} enters each
 * commit for as long as it lasts, and an {@link Attempt} asks here before it refuses one.
 *
 * <p>A client deletes its files at most refusals. So of two requests on this node that add one file to a table, one
 * must not get such a refusal while the other lands. If the other's files are known, the refusal becomes "cannot tell".
 * If they have yet to be read, the refusal stands, and the other request gets "cannot tell" should it have that file.
 */
final class InFlightCommits {
    private final Ledger ledger;
    private final ConcurrentMap<TableIdentifier, Set<Commit>> byTable = new ConcurrentHashMap<>();

    /** The keys of the commits that an attempt has refused because another commit adds the same files. */
    private final Set<UUID> yielded = ConcurrentHashMap.newKeySet();

    /** By a commit's key, the files that other requests were told they may delete while its own had yet to be read. */
    private final ConcurrentMap<UUID, List<Set<String>>> forfeited = new ConcurrentHashMap<>();

    /** The keys of the commits whose files have yet to be read. */
    private final Set<UUID> unread = ConcurrentHashMap.newKeySet();

    InFlightCommits(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Counts a commit as in flight while the work lasts. The files of one that is sure to be refused do not count. */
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

    /** Notes that the commit's files have been read, so that others can be compared with them. */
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
     * @throws Superseded if each such commit has already been refused for the sake of another. They will soon be
     *     decided, so this one tries again, where refusing it too would let none of them land
     */
    boolean anotherAdds(TableIdentifier table, Set<String> canonicalFiles, Commit own) {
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
