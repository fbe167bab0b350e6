package io.waybill.harness.faults.failover;

import io.waybill.cli.Await;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import io.waybill.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.io.FileIO;

/**
 * Makes the changes that no restore may undo, for the threads of a {@link Disaster}, and remembers those that were
 * confirmed. They are drops, unregisters, revocations, and the catalog's deletions from a managed table that keeps one snapshot.
 */
final class Removals {
    private static final Duration LONGEST_UPLOAD = Duration.ofMinutes(15);

    /** How many of each kind were confirmed, or seen to have happened. */
    record Counts(int tables, int grants, long lists) {}

    private final Network network;
    private final Appends appends;
    private final LocalCluster cluster;
    private final int expiring;
    private final AtomicInteger lastNumber;
    private final Queue<String> removedTables = new ConcurrentLinkedQueue<>();
    private final Queue<String> revokedCredentials = new ConcurrentLinkedQueue<>();
    private final Queue<String> lists = new ConcurrentLinkedQueue<>();

    /** @param firstTable the first number that no other table has */
    Removals(Network network, Appends appends, LocalCluster cluster, int firstTable) {
        this.network = network;
        this.appends = appends;
        this.cluster = cluster;
        this.expiring = firstTable;
        this.lastNumber = new AtomicInteger(firstTable);
        appends.require(Appends.creationOf(expiring));
        appends.require(Message.post(Appends.pathOf(expiring), """
                {"requirements": [], "updates": [{"action": "set-properties", "updates":
                  {"waybill.managed": "true", "waybill.managed.grace-ms": "1000", "history.expire.max-snapshot-age-ms": "1"}}]}""").keyed());
    }

    /** Returns once the archive has a checkpoint, since no removal is confirmed before that. */
    void awaitArchive() {
        int before = removedTables.size();
        boolean isArchived = Await.until(LONGEST_UPLOAD, () -> {
            createAndRemoveATable();
            return removedTables.size() > before;
        });
        if (!isArchived) {
            throw new Failure("The archive has no checkpoint after " + LONGEST_UPLOAD.toMinutes() + " minutes.");
        }
    }

    void createAndRemoveATable() {
        int table = lastNumber.incrementAndGet();
        String path = Appends.pathOf(table);
        Message removal = table % 2 == 0 ? Message.of("DELETE", path) : Message.of("POST", path + "/unregister");
        if (send(Appends.creationOf(table)).succeeded() && send(removal.keyed()).succeeded()) {
            removedTables.add(path);
        }
    }

    void grantAndRevoke() {
        String name = "reader" + lastNumber.incrementAndGet();
        Answer created = send(Message.post("/v1/admin/principals", "{\"name\": \"" + name + "\"}"));
        if (created.succeeded() && sets(name, "read") && sets(name, "none")) {
            revokedCredentials.add(created.json().path("credential").asText());
        }
    }

    void appendToTheExpiringTable() {
        var _ = send(appends.to(expiring));
        lists.addAll(send(Message.of("GET", Appends.pathOf(expiring) + "?snapshots=refs"))
                .json()
                .findValuesAsText("manifest-list"));
    }

    Counts count() {
        try (FileIO storage = Storage.open(List.of(cluster.warehouse()), cluster.storageProperties())) {
            long deleted = lists.stream()
                    .distinct()
                    .filter(list -> !storage.newInputFile(list).exists())
                    .count();
            return new Counts(removedTables.size(), revokedCredentials.size(), deleted);
        }
    }

    /** Fails if the restore has undone one. A table whose head lacks a file is refused, so one load shows the deletions. */
    void verify() {
        for (String path : removedTables) {
            if (network.settle(Message.of("GET", path)).status() != 404) {
                throw new Failure(path + " is back, though its removal was confirmed.");
            }
        }
        Message load = Message.of("GET", Appends.pathOf(expiring));
        appends.require(load);
        for (String credential : revokedCredentials) {
            String token = cluster.admin().logIn(credential);
            int status = network.settle(load.with("authorization", "Bearer " + token))
                    .status();
            if (status != 403) {
                throw new Failure("A load got " + status + " after the revocation of its grant was confirmed.");
            }
        }
    }

    private boolean sets(String principal, String level) {
        String grant = """
                {"principal": "%s", "level": "%s", "namespace": ["failover"]}""".formatted(principal, level);
        return send(Message.post("/v1/admin/grants", grant)).succeeded();
    }

    private Answer send(Message message) {
        return network.send(network.anyNode(), message);
    }
}
