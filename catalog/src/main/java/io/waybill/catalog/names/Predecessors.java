package io.waybill.catalog.names;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Descent;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a registered file passes for, and whose history it must therefore continue. They have its UUID. It takes the
 * place of the one that has its name or had it last, and of the last to be dropped if none is left. It also passes for a table
 * whose newest file it is, since whoever lists a folder takes that for the table as it is now. Any other file makes a copy.
 */
public final class Predecessors {
    /** A snapshot that a ref names. */
    private record Tip(long id, long sequenceNumber, long timestampMillis) {
        static List<Tip> of(Rows rows, long tableId) {
            return TableState.heads(rows, tableId).stream()
                    .map(it -> new Tip(it.id(), it.sequenceNumber(), it.timestampMillis()))
                    .toList();
        }

        /**
         * Whether a file that lacks it may be a later one, from another catalog or from after a restore's time.
         *
         * @param numbers the sequence numbers of the file's snapshots, which format version 1 does not have
         */
        boolean mayHaveExpiredFrom(TableMetadata file, Set<Long> numbers) {
            return sequenceNumber == 0
                    ? timestampMillis < file.lastUpdatedMillis()
                    : sequenceNumber <= file.lastSequenceNumber() && !numbers.contains(sequenceNumber);
        }
    }

    private Predecessors() {}

    /**
     * @param replacedId the table that has the name, if any
     * @return whether the file may hold commits that were made here
     */
    public static boolean requireCommitsIn(
            TableMetadata file, TableIdentifier name, @Nullable Long replacedId, Transaction transaction) {
        Rows rows = transaction.uncheckedRows();
        List<Long> copies = Uuids.tables(rows, file.uuid());
        byte[] erased = copies.isEmpty() ? transaction.get(erasedKey(file.uuid())) : null;
        if (erased != null) {
            Unpacker in = new Unpacker(erased);
            var _ = in.number();
            List<Tip> tips = in.untilEnd(it -> new Tip(it.fixed(), it.fixed(), it.fixed()));
            require(tips, file, "register the newest file in its folder");
        }
        byte[] lastChange = copies.isEmpty() ? transaction.get(lastChangeKey(file.uuid())) : null;
        boolean hasCommitsMadeHere = false;
        if (lastChange != null) {
            Descent descent = Descent.read(lastChange);
            require(descent, file, "register the newest file in its folder");
            hasCommitsMadeHere = !descent.isOfAMirror();
        }
        Optional<Long> namesake = namesake(rows, name, replacedId, copies);
        List<Long> succeeded = Stream.concat(namesake.stream(), Dropped.lastToGo(rows, copies).stream())
                .toList();
        String location = file.metadataFileLocation();
        for (long tableId : copies) {
            boolean isDropped = Dropped.isDropped(rows, tableId);
            if (isDropped && !succeeded.contains(tableId)) {
                continue;
            }
            Head head = Objects.requireNonNullElse(Head.read(rows, tableId), Head.NONE);
            Descent descent = head.version() == 0 ? null : Descent.of(rows, tableId, head);
            hasCommitsMadeHere |= descent != null && !descent.isOfAMirror();
            // Over a live table, such a file is how an operator recovers the commits that a restore has lost.
            if (isDropped && MetadataFiles.isPastTheEnd(head, tableId, location)) {
                throw Refusal.badRequest("""
                        The file is of a commit that failed, or that a restore undid. To have the table as it was \
                        dropped, %s. To have this file instead, add accept-loss=true to the query""".formatted(remedy(head, true)));
            }
            // A purge gives a table's commits up, so only its newest file is taken for an attempt to get them back.
            boolean takesItsPlace = succeeded.contains(tableId) && !Dropped.isToBePurged(rows, tableId);
            if (!takesItsPlace && !MetadataFiles.isLastBeforeAGap(rows, tableId, location)) {
                continue;
            }
            require(Tip.of(rows, tableId), file, remedy(head, isDropped));
            if (descent != null) {
                require(descent, file, remedy(head, isDropped));
            }
            // After the check, so that a busy table's commits do not keep a refusal from being recorded.
            transaction.require(head.isCurrent(tableId));
        }
        return hasCommitsMadeHere;
    }

    /** The one among the tables with a file's UUID that has its name, or had it last. */
    public static Optional<Long> namesake(
            Rows rows, TableIdentifier name, @Nullable Long replacedId, List<Long> copies) {
        return Optional.ofNullable(replacedId).filter(copies::contains).or(() -> Dropped.lastAs(rows, name, copies));
    }

    /** Keeps the newest commit of a table that is being erased, unless one with its UUID was dropped later. */
    public static void remember(Dropped table, String uuid, Transaction transaction) {
        byte[] known = transaction.get(erasedKey(uuid));
        Optional<Tip> newest = Tip.of(transaction.uncheckedRows(), table.tableId()).stream()
                .filter(_ -> !table.purge())
                .max(Comparator.comparingLong(Tip::sequenceNumber).thenComparingLong(Tip::timestampMillis));
        Head head = Objects.requireNonNullElse(Head.read(transaction.uncheckedRows(), table.tableId()), Head.NONE);
        boolean hasEarlierFiles = !table.purge() && head.version() > 1;
        if (known == null ? newest.isPresent() || hasEarlierFiles : new Unpacker(known).number() < table.atMillis()) {
            Packer row = new Packer().number(table.atMillis());
            newest.ifPresent(tip -> row.fixed(tip.id).fixed(tip.sequenceNumber).fixed(tip.timestampMillis));
            transaction.put(erasedKey(uuid), row.pack());
            if (hasEarlierFiles) {
                Descent descent = Descent.of(transaction.uncheckedRows(), table.tableId(), head);
                transaction.put(lastChangeKey(uuid), descent.row());
            } else {
                transaction.delete(lastChangeKey(uuid));
            }
        }
    }

    private static void require(List<Tip> tips, TableMetadata file, String remedy) {
        Set<Long> numbers =
                file.snapshots().stream().map(Snapshot::sequenceNumber).collect(Collectors.toSet());
        for (Tip tip : tips) {
            if (file.snapshot(tip.id) == null && !tip.mayHaveExpiredFrom(file, numbers)) {
                throw lacks(tip, remedy);
            }
        }
    }

    private static void require(Descent descent, TableMetadata file, String remedy) {
        if (!descent.isShownBy(file)) {
            throw Refusal.badRequest("""
                    The file lacks commits that its table has had in this catalog, or its metadata log does not reach back \
                    to the last, of %s. To keep them, %s. If the file has them, or to go without them, add \
                    accept-loss=true to the query""".formatted(descent.lastChangedAt(), remedy));
        }
    }

    private static Refusal lacks(Tip tip, String remedy) {
        return Refusal.badRequest("""
                The file lacks commits that its table has had in this catalog, such as snapshot %d. To keep \
                them, %s. To go without them, add accept-loss=true to the query""".formatted(tip.id, remedy));
    }

    private static String remedy(Head table, boolean isDropped) {
        if (table.file() != null && table.window() == null) {
            return "register " + table.file();
        }
        return isDropped ? "undrop that table" : "register the file that a load or an unregister of that table names";
    }

    private static byte[] lastChangeKey(String uuid) {
        return new Packer().raw(erasedKey(uuid)).tag('c').pack();
    }

    private static byte[] erasedKey(String uuid) {
        return KeyTag.ERASED.key().text(uuid.toLowerCase(Locale.ROOT)).pack();
    }
}
