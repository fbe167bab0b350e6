package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Makes merge-on-read the default of a streaming table, and of one that gets upserts. A copy-on-write statement would copy rows out of the reach
 * of a sink's equality deletes, and so is {@linkplain io.waybill.tables.commit.validation.UnseenDeletes refused} there.
 * Identifier fields alone do not count. Spark's changelog pairs rows by them, and cannot read a snapshot with delete files.
 */
public final class WriteModes {
    public static final ShownProperties MERGE_ON_READ = ShownProperties.NONE
            .with(TableProperties.DELETE_MODE, "merge-on-read")
            .with(TableProperties.UPDATE_MODE, "merge-on-read")
            .with(TableProperties.MERGE_MODE, "merge-on-read");

    private static final String TOTAL = "\"" + SnapshotSummary.TOTAL_EQ_DELETES_PROP + "\":\"";

    /** For heads that would have to be decompressed. Versions that leave a branch alone share its object. */
    private final Cache<SnapshotRef, Boolean> olderHeads =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    /** Runs at every load, so it reads no row and parses nothing. */
    public ShownProperties of(TableState table, boolean isStreaming) {
        Definition definition = table.definition();
        return definition.formatVersion() >= 2
                        && (isStreaming
                                || PropertyUtil.propertyAsBoolean(
                                        definition.properties(), TableProperties.UPSERT_ENABLED, false)
                                || hasEqualityDeletes(table))
                ? MERGE_ON_READ
                : ShownProperties.NONE;
    }

    private boolean hasEqualityDeletes(TableState table) {
        SnapshotRef main = table.refs().get(SnapshotRef.MAIN_BRANCH);
        if (main == null) {
            return false;
        }
        HistoryList snapshots = table.list(ListKind.SNAPSHOTS);
        Entry last = snapshots.lastAtHand();
        if (last != null && last.snapshotId() == main.snapshotId()) {
            return countsEqualityDeletes(last);
        }
        Boolean known = olderHeads.getIfPresent(main);
        if (known == null) {
            try {
                known = snapshots.named(Set.of(main.snapshotId())).stream().anyMatch(WriteModes::countsEqualityDeletes);
            } catch (Superseded _) {
                return false; // The head has expired since, so no statement that starts from it can land.
            }
            olderHeads.put(main, known);
        }
        return known;
    }

    /** The catalog wrote the JSON, without spaces. A wrong total costs a statement a refusal, and no row. */
    private static boolean countsEqualityDeletes(Entry snapshot) {
        // The JVM searches a string many bytes at a time.
        int at = new String(snapshot.json(), ISO_8859_1).indexOf(TOTAL);
        return at >= 0 && snapshot.json()[at + TOTAL.length()] != '0';
    }
}
