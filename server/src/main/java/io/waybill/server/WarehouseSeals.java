package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.waybill.catalog.names.Homes;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.storage.LocalFileIO;
import io.waybill.tables.files.Parallel;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has all nodes agree on which volume a directory warehouse or archive is. A new node cannot tell an empty mount point from a new
 * warehouse, so the ledger names a file that only the right volume has.
 */
final class WarehouseSeals {
    private static final Logger LOG = LoggerFactory.getLogger(WarehouseSeals.class);

    private final Ledger ledger;
    private final @Nullable FileIO storage;
    private final List<String> warehouses;

    private final Scope scope;

    /** If two nodes seal a directory at once, the loser's seal is an idle empty file. */
    private final String ownName = "volume-" + UUID.randomUUID();

    /** For whom a seal is made, and when. */
    enum Scope {
        /** At once, and for restored clusters too, whose tables name its files. */
        WAREHOUSE,
        /** For one cluster, by a node that sees what that has archived. A restored cluster may use a new volume. */
        ARCHIVE
    }

    WarehouseSeals(Ledger ledger, FileIO storage, List<String> warehouses) {
        this(ledger, storage, warehouses, Scope.WAREHOUSE);
    }

    WarehouseSeals(Ledger ledger, @Nullable FileIO storage, List<String> warehouses, Scope scope) {
        this.scope = scope;
        this.ledger = ledger;
        this.storage = storage;
        this.warehouses = storage instanceof LocalFileIO ? warehouses : List.of();
    }

    /** From now on, this node's storage fails wherever a seal that its rows name is missing. */
    void enforce() {
        enforce(ledger.rows(), storage, warehouses, this::key);
    }

    /** The same for the warehouse of a restore, which has no ledger yet. */
    static void enforce(Rows rows, FileIO storage, List<String> warehouses) {
        enforce(rows, storage, warehouses, warehouse -> prefix(warehouse).pack());
    }

    private static void enforce(
            Rows rows, @Nullable FileIO storage, List<String> warehouses, Function<String, byte[]> key) {
        if (storage instanceof LocalFileIO directories) {
            for (String warehouse : warehouses) {
                byte[] name = rows.get(key.apply(warehouse));
                if (name != null) {
                    directories.requireSeal(warehouse, new String(name, UTF_8));
                }
            }
        }
    }

    /**
     * Seals each directory that has no seal yet, and enforces them all. A node serves only while this keeps succeeding, so
     * no commit comes before a warehouse's seal. It does not block, since the ledger's own threads call it.
     */
    CompletableFuture<Void> agreeWithCluster() {
        return CompletableFuture.allOf(warehouses.stream()
                        .filter(warehouse -> ledger.rows().get(key(warehouse)) == null)
                        .map(warehouse -> CompletableFuture.runAsync(() -> seal(warehouse), Thread::startVirtualThread))
                        .toArray(CompletableFuture[]::new))
                .thenRun(this::enforce);
    }

    private void seal(String warehouse) {
        try {
            if (scope == Scope.ARCHIVE && !ArchiveLocation.holds(directories(), warehouse, ledger)) {
                return;
            }
            directories().writeSeal(warehouse, ownName);
        } catch (UncheckedIOException e) {
            // A directory that takes no seal takes no commit's files either, and must not stop work in the others.
            LOG.debug("The seal of {} is left for later", warehouse, e);
            return;
        }
        byte[] key = key(warehouse);
        Edit put = new Edit.Put(key, ownName.getBytes(UTF_8));
        Parallel.await(ledger.propose(new Command(null, List.of(new Condition.Absent(key)), List.of(put))));
    }

    private LocalFileIO directories() {
        return (LocalFileIO) requireNonNull(storage);
    }

    private static Packer prefix(String warehouse) {
        return KeyTag.SEAL.key().text(Homes.canonical(warehouse));
    }

    private byte[] key(String warehouse) {
        Packer key = prefix(warehouse);
        return (scope == Scope.ARCHIVE ? key.text(ledger.cluster()) : key).pack();
    }
}
