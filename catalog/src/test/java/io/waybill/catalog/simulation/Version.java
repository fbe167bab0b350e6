package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.waybill.protocol.Placeholders;
import io.waybill.tables.state.ShownProperties;
import io.waybill.tables.state.WindowRule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.PropertyUtil;

/**
 * A table at one moment, as a reply or the ledger showed it and as Iceberg's parser understands that.
 *
 * @param id tells copies of a table apart, or is 0 in a reply
 */
record Version(String name, long id, JsonNode json, TableMetadata metadata) {
    private static final String ID = "snapshot-id";

    /** The part of a table that only a client's request may change. */
    record Essence(String uuid, int schemaId, Map<String, SnapshotRef> refs) {
        /** A null ref is removed. */
        Essence withRef(String name, SnapshotRef ref) {
            Map<String, SnapshotRef> moved = new TreeMap<>(refs);
            moved.compute(name, (_, _) -> ref);
            return new Essence(uuid, schemaId, moved);
        }
    }

    static Version of(String name, JsonNode reply) {
        return of(
                name, 0, reply.get("metadata"), reply.path("metadata-location").textValue());
    }

    /** A window's placeholder is no part of the table, so the simulated clients pass it by. */
    static Version of(String name, long id, JsonNode shown, String file) {
        JsonNode json = shown;
        if (ShownProperties.areIn(shown)) {
            json = shown.deepCopy();
            Placeholders.removeFrom(json);
        }
        try {
            return new Version(name, id, json, TableMetadataParser.fromJson(file, json));
        } catch (ValidationException | IllegalArgumentException e) {
            throw new Promise.Broken(Promise.LINEAR_HISTORY, "Iceberg rejects table " + name + ": " + e.getMessage());
        }
    }

    static Long idOf(Snapshot snapshot) {
        return snapshot == null ? null : snapshot.snapshotId();
    }

    String uuid() {
        return metadata.uuid();
    }

    Long headId(String branch) {
        return branch == null || metadata.ref(branch) == null
                ? null
                : metadata.ref(branch).snapshotId();
    }

    boolean hasBranch(String name) {
        return metadata.ref(name) != null && metadata.ref(name).isBranch();
    }

    /** What a write to a branch builds on. One that is staged, with a null branch, or that starts a branch builds on main. */
    Snapshot head(String branch) {
        return headId(branch) == null ? metadata.currentSnapshot() : metadata.snapshot(headId(branch));
    }

    /** Whether a reply shows this version: whole, or as its window allows. */
    boolean isShownAs(Version shown) {
        return isShownAs(shown, shown);
    }

    /** @param now the version that decides which properties are shown, which in a replay is the table's newest */
    boolean isShownAs(Version shown, Version now) {
        if (!shown.showsOnlyWhatItShould(now)) {
            return false;
        }
        ObjectNode rest = shown.json.deepCopy();
        rest.set("properties", JsonUtil.mapper().valueToTree(ShownProperties.ownOf(shown.metadata)));
        if (!shown.metadata.properties().containsKey(ShownProperties.PARTIAL)) {
            return json.equals(rest);
        }
        rest.set("snapshots", json.get("snapshots"));
        rest.set("snapshot-log", json.get("snapshot-log"));
        List<JsonNode> all = list("snapshots");
        List<JsonNode> some = shown.list("snapshots");
        List<JsonNode> newest =
                all.reversed().stream().takeWhile(some::contains).toList();
        List<JsonNode> expected = all.stream()
                .filter(it ->
                        newest.contains(it) || json.get("refs").findValues(ID).contains(it.get(ID)))
                .toList();
        List<JsonNode> wholeLog = list("snapshot-log");
        List<JsonNode> log = shown.list("snapshot-log");
        return json.equals(rest)
                && some.equals(expected)
                && newest.size() >= Math.min(all.size(), metadata.propertyAsInt(WindowRule.SIZE, Integer.MAX_VALUE))
                && !shown.metadata.propertyAsBoolean("gc.enabled", true)
                && (!log.isEmpty() || wholeLog.isEmpty() || headId("main") == null)
                && log.equals(wholeLog.subList(Math.max(0, wholeLog.size() - log.size()), wholeLog.size()))
                && log.stream()
                        .allMatch(entry -> shown.metadata.snapshot(entry.get(ID).asLong()) != null);
    }

    /** A simulated table may be shown the ban on gc. It is shown the modes exactly if main counts equality deletes. */
    private boolean showsOnlyWhatItShould(Version now) {
        Snapshot main = now.metadata.currentSnapshot();
        boolean hasEqualityDeletes = main != null
                && PropertyUtil.propertyAsLong(main.summary(), SnapshotSummary.TOTAL_EQ_DELETES_PROP, 0) > 0;
        List<String> expected = Stream.of("delete", "merge", "update")
                .filter(_ -> hasEqualityDeletes)
                .map(statement -> "write." + statement + ".mode=merge-on-read")
                .toList();
        return Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(metadata.property(ShownProperties.MARKER, ""))
                .filter(shown -> !shown.matches("gc\\.enabled=(false|FALSE)"))
                .toList()
                .equals(expected);
    }

    private List<JsonNode> list(String name) {
        return json.get(name).valueStream().toList();
    }

    Essence essence() {
        return new Essence(uuid(), metadata.currentSchemaId(), new TreeMap<>(metadata.refs()));
    }
}
