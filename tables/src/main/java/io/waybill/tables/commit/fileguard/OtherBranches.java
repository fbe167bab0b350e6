package io.waybill.tables.commit.fileguard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Ledger;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;

/** Looks on a table's branches for the files of a commit that has met a conflict, where they are too old to have notes. */
public final class OtherBranches {
    /** Each takes a {@link Census} a day, for which a conflict waits. */
    private static final int MAX_BRANCHES = 8;

    private OtherBranches() {}

    /** Refuses files that main has, or one of the first few other branches. */
    public static void requireNoneHas(Lineage table, List<String> files, Refusal otherwise, Ledger ledger) {
        if (files.isEmpty() || Census.coversAllHistory(table, ledger.now())) {
            return;
        }
        for (String branch : branches(table, ledger)) {
            Census census = Census.of(table, table.headOf(branch), ledger.now());
            for (String file : files) {
                if (census.has(table, FileId.of(file))) {
                    throw Refusal.cannotTell("%s. Branch %s has %s".formatted(otherwise.reason(), branch, file));
                }
            }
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
