package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.AT_MOST_ONCE;
import static io.waybill.catalog.simulation.Promise.NO_MISSING_FILE;
import static io.waybill.catalog.simulation.Promise.RIGHT_ROWS;
import static io.waybill.catalog.simulation.World.Theme.BACKUPS;
import static io.waybill.catalog.simulation.World.Theme.DELETES;
import static io.waybill.catalog.simulation.World.Theme.RUNS;

import com.google.common.collect.ImmutableSet;
import io.waybill.catalog.simulation.World.Theme;
import io.waybill.ledger.BackupHolds;
import io.waybill.tables.commit.validation.NeededDeletes;
import io.waybill.tables.state.RunHandover;
import java.util.Set;

/**
 * Bugs that Waybill once had, each with its page in journal/bugs and the method that now prevents it. {@link
 * WithoutMethod} takes that method out. If it is renamed or replaced, name whatever has taken over its job.
 */
enum OldBug {
    /** M3-deletes-undone.md */
    COMPACTION_UNDOES_A_DELETE(NeededDeletes.class.getName() + "$Search", "neededIn", RIGHT_ROWS, DELETES),
    /** G8-runs-lost-by-a-register.md */
    REGISTER_FORGETS_EXPIRED_RUNS(RunHandover.class.getName(), "takeHorizons", AT_MOST_ONCE, RUNS),
    /** rerun-on-top-of-its-own-part.md */
    RERUN_LANDS_ON_ITS_OWN_PART("io.waybill.tables.commit.runs.RunRule", "requireNoPart", AT_MOST_ONCE, RUNS),
    /** cherry-pick-of-a-forgotten-run.md */
    PICK_DOUBLES_A_RUN("io.waybill.tables.commit.runs.RunRule", "requireNewPicks", AT_MOST_ONCE, RUNS),
    /** O2-restore-loses-files.md */
    BACKUP_HOLDS_NO_FILES(BackupHolds.class.getName(), "all", NO_MISSING_FILE, BACKUPS);

    final String owner;
    final String method;
    final Promise breaks;
    private final ImmutableSet<Theme> themes;

    OldBug(String owner, String method, Promise breaks, Theme... themes) {
        this.owner = owner;
        this.method = method;
        this.breaks = breaks;
        this.themes = ImmutableSet.copyOf(themes);
    }

    /** The kinds of work that lead to it. */
    Set<Theme> themes() {
        return themes;
    }
}
