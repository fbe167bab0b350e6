package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.waybill.ledger.Rows;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;

/**
 * Enough of a table's last commit, of any kind, to tell a metadata file that lacks it.
 *
 * @param atMillis the table's {@code last-updated-ms}
 * @param digest of its refs, its definition and its last sequence number
 */
public record LastChange(long atMillis, long digest) {
    public static LastChange of(Rows rows, long tableId, Head head) {
        return new LastChange(
                head.updatedAtMillis(),
                digestOf(
                        Definition.read(rows, tableId).metadata(),
                        TableState.refsIn(rows, tableId),
                        head.lastSequenceNumber()));
    }

    /** Whether a file shows another table, and is older or has a metadata log that passes this time without an entry or a gap for it. */
    public boolean isMissingFrom(TableMetadata file) {
        List<Long> logged = file.previousFiles().stream()
                .map(MetadataLogEntry::timestampMillis)
                .toList();
        boolean isFork = !logged.contains(atMillis)
                && Streams.findLast(file.previousFiles().stream().filter(it -> it.timestampMillis() < atMillis))
                        .filter(it -> !LogGaps.isMark(it.file()))
                        .isPresent();
        return (file.lastUpdatedMillis() <= atMillis || isFork)
                && digestOf(file, file.refs(), file.lastSequenceNumber()) != digest;
    }

    private static long digestOf(TableMetadata definition, Map<String, SnapshotRef> refs, long lastSequenceNumber) {
        // A window adds these to its files.
        Map<String, String> properties = Maps.filterKeys(
                definition.properties(), name -> !name.startsWith("waybill.history.") && !name.equals("gc.enabled"));
        List<Object> parts = List.of(
                new TreeMap<>(Maps.transformValues(refs, SnapshotRef::snapshotId)),
                lastSequenceNumber,
                definition.formatVersion(),
                definition.location(),
                definition.currentSchemaId(),
                definition.defaultSpecId(),
                definition.defaultSortOrderId(),
                new TreeMap<>(properties));
        return Hashing.murmur3_128().hashString(parts.toString(), UTF_8).asLong();
    }
}
