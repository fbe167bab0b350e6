package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Packer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores the usual names in a snapshot's JSON as two bytes each: one that no JSON has, and the name's place in a list. They are
 * half of a snapshot. JSON that was stored whole reads as itself.
 */
final class Abbreviations {
    private static final byte ESCAPE = 1;

    /** Part of the format, so a name keeps its place. A new one goes last, and behind a new {@code FormatLevel}. */
    private static final List<byte[]> NAMES = Stream.of("""
            sequence-number snapshot-id parent-snapshot-id timestamp-ms summary manifest-list schema-id first-row-id added-rows
            key-id operation append replace overwrite delete
            added-data-files deleted-data-files total-data-files added-delete-files removed-delete-files total-delete-files
            added-equality-delete-files removed-equality-delete-files added-position-delete-files removed-position-delete-files
            added-dvs removed-dvs added-records deleted-records total-records added-files-size removed-files-size total-files-size
            added-position-deletes removed-position-deletes total-position-deletes
            added-equality-deletes removed-equality-deletes total-equality-deletes
            deleted-duplicate-files changed-partition-count partition-summaries-included replace-partitions
            manifests-created manifests-kept manifests-replaced entries-processed wap.id published-wap-id source-snapshot-id
            iceberg-version engine-name engine-version app-id app-name
            spark.app.id spark.sql.streaming.queryId spark.sql.streaming.epochId
            flink.job-id flink.operator-id flink.max-committed-checkpoint-id trino_query_id trino_user
            waybill.writer waybill.writer-sequence waybill.writer-steps""".split("\\s"))
            .map(name -> ('"' + name + '"').getBytes(UTF_8))
            .toList();

    /** By a name's length, the places of those that have it. */
    private static final int[][] PLACES = IntStream.range(0, 64)
            .mapToObj(length -> IntStream.range(0, NAMES.size())
                    .filter(place -> NAMES.get(place).length == length)
                    .toArray())
            .toArray(int[][]::new);

    private Abbreviations() {}

    /** Any text between two quotes may be taken for a name, since it comes back as it was. */
    static Packer shorten(byte[] json, Packer out) {
        int copied = 0;
        int opening = -1;
        for (int at = 0; at < json.length; at++) {
            if (json[at] == '"') {
                int place = opening < 0 ? -1 : placeOf(json, opening, at + 1);
                if (place >= 0) {
                    out.raw(json, copied, opening).tag(ESCAPE).tag(place);
                    copied = at + 1;
                }
                opening = opening < 0 ? at : -1;
            }
        }
        return out.raw(json, copied, json.length);
    }

    /** The JSON that fills a row from an offset on. */
    static byte[] expand(byte[] row, int start) {
        int length = 0;
        for (int at = start; at < row.length; at++) {
            length += row[at] == ESCAPE ? nameAt(row, ++at).length : 1;
        }
        ByteBuffer json = ByteBuffer.allocate(length);
        int copied = start;
        for (int at = start; at < row.length; at++) {
            if (row[at] == ESCAPE) {
                json.put(row, copied, at - copied).put(nameAt(row, ++at));
                copied = at + 1;
            }
        }
        return json.put(row, copied, row.length - copied).array();
    }

    private static int placeOf(byte[] json, int from, int to) {
        if (to - from < PLACES.length) {
            for (int place : PLACES[to - from]) {
                if (Arrays.equals(json, from, to, NAMES.get(place), 0, to - from)) {
                    return place;
                }
            }
        }
        return -1;
    }

    private static byte[] nameAt(byte[] row, int at) {
        return NAMES.get(row[at] & 0xFF);
    }
}
