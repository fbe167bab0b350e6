package io.waybill.server.scheduler;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.COMMIT_TRANSACTION;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

import io.waybill.catalog.Operation;
import io.waybill.server.scheduler.ModelNode.Group;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The clients of the peak's workload, on a secured {@link ModelNode}. They make a read for each commit. */
final class PeakMix {
    /** In commits a second. */
    static final int CAPACITY = 430;

    final Group appends = new Group("appends", LOAD_TABLE, APPEND);
    final Group stock = new Group("stock", LOAD_TABLE, LOAD_TABLE, COMMIT_TABLE, LOAD_TABLE);
    final Group transactions = new Group(
            "transactions",
            Stream.concat(Collections.nCopies(6, LOAD_TABLE).stream(), Stream.of(COMMIT_TRANSACTION))
                    .toArray(Operation[]::new));
    final Group readersCommits = new Group("readers' commits", LOAD_TABLE, LOAD_TABLE, COMMIT_TABLE, LOAD_TABLE);
    final Group loads = new Group("loads", LOAD_TABLE);
    final List<Group> writers = List.of(appends, stock, transactions, readersCommits);
    final List<Group> all = List.of(appends, stock, transactions, readersCommits, loads);
    final ModelNode node;

    PeakMix(long seed, long timeoutNanos) {
        node = new ModelNode(seed);
        node.secure();
        for (Group group : all) {
            group.storageNanos = 130 * MILLI;
            group.thinkNanos = 60 * MILLI;
            group.timeoutNanos = timeoutNanos;
            group.clients = 40;
            group.mostResends = 5;
            group.mostConnections = 16;
        }
        appends.statesItsTimeout = true;
        appends.mostResends = Integer.MAX_VALUE;
        appends.mostConnections = Integer.MAX_VALUE;
        transactions.team = stock.team;
        transactions.stepsForEachTable = 2;
        readersCommits.team = loads.team;
        loads.clients = 30;
        readersCommits.clients = 30;
        node.lendTo(transactions);
    }

    /** @param share of the capacity */
    void offer(double share, int fromSecond, int toSecond) {
        double commits = share * CAPACITY;
        node.offer(appends, (int) (0.64 * commits), fromSecond, toSecond);
        node.offer(stock, (int) (0.305 * commits), fromSecond, toSecond);
        node.offer(transactions, (int) Math.ceil(0.005 * commits), fromSecond, toSecond);
        node.offer(readersCommits, (int) (0.05 * commits), fromSecond, toSecond);
        node.offer(loads, (int) commits, fromSecond, toSecond);
    }

    void speed(double speed, int fromSecond) {
        node.at(fromSecond * SECOND, () -> node.speed = speed);
    }

    /** What landed in 5 s, as a share of the capacity. */
    double landed(int fromSecond) {
        return meanLanded(fromSecond, fromSecond + 5);
    }

    double meanLanded(int fromSecond, int toSecond) {
        long commits = writers.stream()
                .mapToLong(group -> group.doneIn(fromSecond, toSecond))
                .sum();
        return (double) commits / (toSecond - fromSecond) / CAPACITY;
    }
}
