package io.waybill.harness.faults.failover;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.cli.Failure;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import java.net.URI;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The cheapest commits that a client can make, so that the time measured is the catalog's. */
final class Appends {
    private static final String TABLES = "/v1/namespaces/failover/tables";

    private final Network network;
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final String warehouse;
    private final Multiset<Integer> acknowledged = ConcurrentHashMultiset.create();

    Appends(Network network, String warehouse, int tables) {
        this.network = network;
        this.warehouse = warehouse;
        require(Message.post("/v1/namespaces", "{\"namespace\": [\"failover\"]}")
                .keyed());
        for (int table = 0; table < tables; table++) {
            require(creationOf(table));
        }
    }

    static String pathOf(int table) {
        return TABLES + "/t" + table;
    }

    static Message creationOf(int table) {
        return Message.post(TABLES, """
                {"name": "t%d", "schema": {"type": "struct", "fields": [
                  {"id": 1, "name": "row", "type": "long", "required": true}]}}""".formatted(table)).keyed();
    }

    /** An append of one new row, under a new key. */
    Message to(int table) {
        return Message.post(pathOf(table) + "/append", """
                {"data-files": [{"spec-id": 0, "content": "data", "file-path": "%s/%s.parquet", "file-format": "parquet",
                  "partition": [], "file-size-in-bytes": 1, "record-count": 1}]}""".formatted(warehouse, UUID.randomUUID()))
                .keyed();
    }

    /** Sends one append to a node, and then to any, until it is acknowledged or a minute has passed. */
    void append(int table, URI first) {
        Message message = to(table);
        Answer answer = network.send(first, message);
        answer = answer.settled() ? answer : network.settle(message);
        if (answer.succeeded()) {
            acknowledged.add(table);
        } else {
            failures.add(answer.status() + " " + answer.text());
        }
    }

    /** Fails unless every append was acknowledged, and is in its table once. */
    void verify(long sent) {
        if (acknowledged.size() != sent) {
            throw new Failure("Only %d of %d appends were acknowledged. The first failure: %s"
                    .formatted(acknowledged.size(), sent, failures.peek()));
        }
        acknowledged.forEachEntry(this::requireRows);
    }

    void requireRows(int table, int count) {
        long rows = require(Message.of("GET", pathOf(table) + "?snapshots=refs"))
                .json()
                .at("/metadata/snapshots/0/summary/total-records")
                .asLong();
        if (rows != count) {
            throw new Failure("Table t" + table + " has " + rows + " rows after " + count + " appends.");
        }
    }

    Answer require(Message message) {
        Answer answer = network.settle(message);
        if (!answer.succeeded()) {
            throw new Failure(message.name() + " failed: " + answer.text());
        }
        return answer;
    }
}
