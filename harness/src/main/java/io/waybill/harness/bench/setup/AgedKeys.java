package io.waybill.harness.bench.setup;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Run;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Keys;
import java.util.SplittableRandom;
import java.util.UUID;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.util.JsonUtil;

/**
 * The commits of the day before a run, numbered from the oldest. Each follows from its number, so a worker can send
 * again what the loader recorded.
 */
public record AgedKeys(String namespace, long count, long loadedAtMillis, int tables) {
    private static final long DAY_MILLIS = Ledger.KEY_LIFETIME.toMillis();

    /** Hashing every request would take longer than the run, so only this many, evenly spread, can be resent. */
    private static final long MOST_RESENT = 2_000_000;

    /** @param client whose kind of request it was */
    public record OldCommit(
            UUID key, String namespace, int table, Group.Client client, long snapshotId, long sequenceNumber) {
        TableIdentifier name() {
            return Layout.name(namespace, table);
        }

        /** The records are loaded before the tables exist, so a stock commit goes where the reply shows no table. */
        public String path(ResourcePaths paths) {
            return client == Group.Client.NATIVE ? paths.table(name()) + "/append" : paths.commitTransaction();
        }

        public JsonNode request() {
            String text = client == Group.Client.NATIVE ? """
                      {"data-files": [{"spec-id": 0, "content": "data", "file-path": "%1$s/data/old-%2$d.parquet",
                        "file-format": "parquet", "partition": [0], "file-size-in-bytes": 64, "record-count": 100}]}""" : """
                      {"table-changes": [{"identifier": {"namespace": ["%5$s"], "name": "%6$s"},
                       "requirements": [{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": 1}],
                       "updates": [
                        {"action": "add-snapshot", "snapshot": {"sequence-number": %3$d, "snapshot-id": %2$d,
                          "parent-snapshot-id": 1, "timestamp-ms": %4$d, "summary": {"operation": "append"},
                          "manifest-list": "%1$s/metadata/snap-%2$d.avro", "schema-id": 0}},
                        {"action": "set-snapshot-ref", "ref-name": "main", "snapshot-id": %2$d, "type": "branch"}]}]}""";
            String location = "s3://warehouse/yesterday/" + table;
            return JsonUtil.parse(
                    text.formatted(
                            location, snapshotId, sequenceNumber, Keys.mintedAtMillis(key), namespace, name().name()),
                    node -> node);
        }
    }

    public static AgedKeys of(Run run) {
        long count = run.keysLoadedAtMillis() == 0 ? 0 : run.workload().existingKeys();
        return new AgedKeys(run.namespace(), count, run.keysLoadedAtMillis(), (int)
                run.workload().tableCount());
    }

    public OldCommit nth(long n) {
        long slot = n / stride();
        long millis = n * DAY_MILLIS / count;
        long placeInMilli = n - Math.ceilDiv(millis * count, DAY_MILLIS);
        SplittableRandom random = new SplittableRandom(n);
        return new OldCommit(
                Keys.of(loadedAtMillis - DAY_MILLIS + millis, placeInMilli, random.nextLong()),
                namespace,
                isResent(n) ? (int) (slot % tables) : random.nextInt(tables),
                slot / tables % 2 == 0 ? Group.Client.STOCK : Group.Client.NATIVE,
                random.nextLong(2, Long.MAX_VALUE),
                1 + n / tables);
    }

    boolean isResent(long n) {
        return n % stride() == 0;
    }

    /** A commit from about this time. It is to this table, by this kind of client, if there are keys enough for that. */
    public OldCommit near(long millis, int table, Group.Client client) {
        long slots = Math.ceilDiv(count, stride());
        long round = 2L * tables;
        long slot = Math.clamp((millis - loadedAtMillis + DAY_MILLIS) * slots / DAY_MILLIS, 0, slots - 1);
        long matching = slot / round * round + table + (client == Group.Client.STOCK ? 0 : tables);
        return nth(stride() * (round * 24 <= slots && matching < slots ? matching : slot));
    }

    private long stride() {
        return Math.ceilDiv(count, MOST_RESENT);
    }
}
