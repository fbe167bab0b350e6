package io.waybill.catalog.simulation;

import io.waybill.catalog.Operation;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;

/** Steps on the first table, for a test that tells one story under the simulation's checks. */
record Script(World world, Session session, StockEngine stock, AppendEngine appender, Jobs jobs, Tables tables) {
    static final String TABLE = World.NAMES.getFirst();

    Version load() {
        return session.load(TABLE, Operation.LOAD_TABLE);
    }

    Run plan(Run.Kind kind, int snapshots) {
        Version base = load();
        return jobs.plan(
                base,
                kind,
                "job",
                Stream.generate(() -> world.planner.append(base, "main"))
                        .limit(snapshots)
                        .toList());
    }

    /** Returns the table's newest snapshot afterwards. A null branch stages the run. */
    Snapshot make(Run run, String branch) {
        jobs.make(run, load(), branch);
        return load().metadata().snapshots().getLast();
    }

    Snapshot append() {
        Version base = load();
        stock.write(base, world.planner.append(base, "main"));
        return load().head("main");
    }

    void compactAll() {
        Version base = load();
        stock.write(base, world.planner.rewrite(base, "main", DataOperations.REPLACE, Integer.MAX_VALUE, true));
    }

    void pick(Snapshot source) {
        stock.write(load(), world.planner.pick(source, "main"));
    }

    void rollBackTo(Snapshot snapshot) {
        tables.setRef(
                load(), "main", SnapshotRef.branchBuilder(snapshot.snapshotId()).build());
    }

    void expire(Long... snapshotIds) {
        tables.expire(load(), new TreeSet<>(List.of(snapshotIds)));
    }

    void skip(Duration time) {
        world.scheduler.skip(time);
        world.log.tick();
    }
}
