package io.waybill.tables.commit.fileguard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Ledger;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.jspecify.annotations.Nullable;

/** Looks on a table's branches for the files of a commit that has met a conflict, where they are too old to have notes. */
public final class OtherBranches {
    /** Each takes a {@link Census} a day, for which a conflict waits. */
    private static final int MAX_BRANCHES = 8;

    private OtherBranches() {}

    /** Refuses files that main has, or one of the first few other branches. */
    public static void requireNoneHas(Lineage table, Addition.Files files, Refusal otherwise, Ledger ledger) {
        if (files.added().isEmpty() || Census.coversAllHistory(table, ledger.now())) {
            return;
        }
        for (String branch : branches(table, ledger)) {
            Census census = censusFor(files, table, table.headOf(branch), ledger.now());
            for (String file : files.added()) {
                if (census.has(table, FileId.of(file))) {
                    throw Refusal.cannotTell("%s. Branch %s has %s".formatted(otherwise.reason(), branch, file));
                }
            }
        }
    }

    /**
     * If storage refuses a head's manifests, the files' dates may clear them instead. They are not asked for first, since
     * that takes a request for each file at each conflict. A register leaves no notes, so they must be newer than the head too.
     */
    private static Census censusFor(Addition.Files files, Lineage table, @Nullable Long headId, long nowMillis) {
        try {
            return Census.of(table, headId, nowMillis);
        } catch (Census.Missing missing) {
            SnapshotInfo head = table.snapshot(headId);
            BooleanSupplier areNewer = () -> head != null
                    && files.areYoung(nowMillis)
                    && files.oldestMillis().get() > head.timestampMillis();
            if (files.oldestMillis().isDone() && areNewer.getAsBoolean()) {
                return Census.of(table, null, nowMillis);
            }
            throw missing.dispensableIf(areNewer);
        }
    }

    private static List<String> branches(Lineage table, Ledger ledger) {
        List<String> names = new ArrayList<>(List.of(SnapshotRef.MAIN_BRANCH));
        RowKind.REF.forEach(ledger.rows(), table.tableId(), (name, json) -> {
            if (names.size() <= MAX_BRANCHES
                    && SnapshotRefParser.fromJson(new String(json, UTF_8)).isBranch()) {
                names.add(name.text());
            }
        });
        return names.stream().distinct().limit(MAX_BRANCHES).toList();
    }
}
