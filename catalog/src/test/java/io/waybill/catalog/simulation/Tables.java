package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Overlaps;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.state.WindowRule;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/** One client's changes that add no snapshot: to refs, history and schemas, and to which table has which name. */
final class Tables {
    private final World world;
    private final Scheduler scheduler;
    private final Session session;

    Tables(World world, Session session) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.session = session;
    }

    /** Some tables are made at one chosen location, which they share with those before them. */
    void create(String name) {
        Map<String, String> properties = new TreeMap<>();
        properties.put(RebaseConsent.ENABLED, "" + scheduler.chance(0.5));
        properties.put(RebaseConsent.NO_MERGES, "true");
        properties.put(RebaseConsent.NO_OVERWRITES, "true");
        properties.put(Overlaps.ALLOWED, "true");
        properties.put(Retention.ENABLED, "" + scheduler.chance(0.6));
        properties.put(TableProperties.MAX_SNAPSHOT_AGE_MS, scheduler.pick(List.of("50", "3600000")));
        properties.put(TableProperties.MANIFEST_MIN_MERGE_COUNT, scheduler.pick(List.of("2", "4", "100")));
        properties.put(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "" + scheduler.chance(0.3));
        properties.put(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, scheduler.pick(List.of("2", "100")));
        if (world.weight(World.Theme.MANAGED) > 0 && scheduler.chance(0.7)) {
            properties.put(Managed.PROPERTY, "true");
        }
        if (world.hasWindows) {
            properties.put(WindowRule.SIZE, scheduler.pick(List.of("1", "3")));
            properties.put(WindowRule.AGE, scheduler.pick(List.of("0", "200")));
        }
        ObjectNode body = Commits.create(name, properties);
        if (scheduler.chance(0.2)) {
            body.put("location", World.WAREHOUSE + "/chosen");
        }
        change(Operation.CREATE_TABLE, name, body, new Intent.Create(name));
    }

    /** A rollback, a fast-forward, the publishing of a staged snapshot, or the start of a branch. */
    void moveBranch(Version base) {
        if (base.headId("main") != null) {
            long target = scheduler.pick(base.metadata().snapshots()).snapshotId();
            SnapshotRef ref = SnapshotRef.branchBuilder(target)
                    .minSnapshotsToKeep(scheduler.chance(0.5) ? 2 : null)
                    .build();
            setRef(base, scheduler.pick(Planner.BRANCHES), ref);
        }
    }

    /** Rolls main back by one snapshot, which may be half of a run. */
    void undoLast(Version base) {
        Long parentId = base.head("main") == null ? null : base.head("main").parentId();
        if (parentId != null && base.metadata().snapshot(parentId) != null) {
            setRef(base, "main", SnapshotRef.branchBuilder(parentId).build());
        }
    }

    void removeBranch(Version base) {
        if (base.hasBranch("side")) {
            setRef(base, "side", null);
        }
    }

    /** A stock writer may be about to append to the spare branch when it becomes a tag. */
    void flipSpare(Version base) {
        Long target = base.headId(base.headId(Planner.SPARE) != null ? Planner.SPARE : "main");
        if (target != null) {
            SnapshotRef.Builder ref =
                    base.hasBranch(Planner.SPARE) ? SnapshotRef.tagBuilder(target) : SnapshotRef.branchBuilder(target);
            setRef(base, Planner.SPARE, ref.build());
        }
    }

    /** An engine's expiry of all the snapshots that no ref names, or of some, which leaves gaps. It deletes no file. */
    void expire(Version base) {
        double share = scheduler.pick(List.of(0.5, 1.0));
        Set<Long> ids = new TreeSet<>();
        base.metadata().snapshots().stream()
                .filter(_ -> scheduler.chance(share))
                .forEach(snapshot -> ids.add(snapshot.snapshotId()));
        base.metadata().refs().values().forEach(ref -> ids.remove(ref.snapshotId()));
        expire(base, ids);
    }

    void expire(Version base, Set<Long> ids) {
        if (!ids.isEmpty()) {
            ObjectNode body = Commits.commitTo(base);
            Commits.expire(body, ids);
            change(Operation.COMMIT_TABLE, base.name(), body, new Intent.Expire(base, ids));
        }
    }

    void addColumn(Version base) {
        change(Operation.COMMIT_TABLE, base.name(), Commits.addingColumn(base), new Intent.AddColumn(base));
    }

    void rename(String from, String to) {
        change(Operation.RENAME_TABLE, "", Commits.rename(from, to), new Intent.Rename(from, to));
    }

    void drop(String name, boolean purges) {
        Request drop = Requests.of(Operation.DROP_TABLE, name, "", session.caller(true, null));
        session.resolve(session.attempt(
                new Attempt.Goal(), purges ? Requests.purging(drop) : drop, List.of(new Intent.Drop(name))));
    }

    void undrop(String name) {
        change(Operation.UNDROP_TABLE, name, "", new Intent.Undrop(name));
    }

    /** Returns the table's last version, or null if it was refused. */
    Version unregister(String name) {
        Reply reply = change(Operation.UNREGISTER_TABLE, name, "", new Intent.Unregister(name));
        if (reply.status() != 200) {
            return null;
        }
        world.registrable.add(Version.of(name, Json.of(reply)));
        return world.registrable.getLast();
    }

    void unregisterAndRegister(String name) {
        Version file = unregister(name);
        if (file != null) {
            register(name, file, false);
        }
    }

    /** Registers a file from any earlier time, whose table may have left, moved on, been purged, or still be here. */
    void registerAny(String name) {
        if (!world.registrable.isEmpty()) {
            register(name, scheduler.pick(world.registrable), scheduler.chance(0.5));
        }
    }

    void register(String name, Version file, boolean overwrites) {
        ObjectNode body = Json.object()
                .put("name", name)
                .put("metadata-location", file.metadata().metadataFileLocation())
                .put("overwrite", overwrites);
        change(Operation.REGISTER_TABLE, "", body, new Intent.Register(name, file, overwrites));
    }

    void setRef(Version base, String name, SnapshotRef ref) {
        ObjectNode body = Commits.asserting(base, name);
        Commits.setRef(body, name, ref);
        change(Operation.COMMIT_TABLE, base.name(), body, new Intent.SetRef(base, name, ref));
    }

    private Reply change(Operation operation, String name, Object body, Intent intent) {
        return session.resolve(session.attempt(
                new Attempt.Goal(),
                Requests.of(operation, name, body.toString(), session.caller(true, null)),
                List.of(intent)));
    }
}
