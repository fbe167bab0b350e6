package io.waybill.server.credentials;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.catalog.tables.TableReads;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.server.http.Threads;
import io.waybill.tables.state.Head;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Finds tables' directories in this node's rows, once those are current. What it finds for one definition of a table
 * counts for a minute, so a load whose reply names its definition seldom reads a row.
 */
final class DirectoryFinder {
    private static final Duration MAX_AGE = Duration.ofMinutes(1);

    private final Ledger ledger;
    private final TableDirectories.Bounds bounds;
    private final Cache<String, TableDirectories> byDefinition = Caffeine.newBuilder()
            .expireAfterWrite(MAX_AGE)
            .maximumWeight(Runtime.getRuntime().maxMemory() / 128)
            .weigher((String _, TableDirectories found) -> 256
                    + found.readable().stream().mapToInt(it -> 64 + it.length()).sum())
            .executor(Runnable::run)
            .build();

    record Found(TableDirectories directories, boolean staged) {}

    DirectoryFinder(Ledger ledger, TableDirectories.Bounds bounds) {
        this.ledger = ledger;
        this.bounds = bounds;
    }

    /**
     * @param definition what the table's owner has just said that the name stands for, never a client's word
     * @param staged a location that counts only if it is kept for a staged table of this name
     */
    CompletableFuture<Found> find(TableIdentifier name, @Nullable String definition, @Nullable String staged) {
        TableDirectories known = definition == null ? null : byDefinition.getIfPresent(definition);
        return known != null
                ? completedFuture(new Found(known, false))
                : ledger.sync().thenApplyAsync(_ -> ledger.read(rows -> read(rows, name, staged)), Threads.VIRTUAL);
    }

    private Found read(Rows rows, TableIdentifier name, @Nullable String staged) {
        TableDirectories kept = staged == null ? null : TableDirectories.ofStaged(rows, name, staged, bounds);
        if (kept != null) {
            return new Found(kept, true);
        }
        Long tableId = Names.tableId(rows.get(Names.key(name)));
        if (tableId == null) {
            throw Names.noSuchTable(name);
        }
        boolean managed = Managed.in(name.namespace(), rows).collects(tableId);
        String definition = TableReads.definitionOf(tableId, requireNonNull(Head.read(rows, tableId)), managed);
        return new Found(byDefinition.get(definition, _ -> TableDirectories.of(rows, tableId, managed, bounds)), false);
    }
}
