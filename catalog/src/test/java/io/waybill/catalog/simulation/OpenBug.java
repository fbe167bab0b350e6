package io.waybill.catalog.simulation;

/** A known bug, which runs keep clear of unless {@code -Dsimulation.open} names it. Remove it with its fix. */
enum OpenBug {
    /** A register forgets a Flink commit that has expired and been compacted. */
    FLINK_AFTER_A_REGISTER,
    /** A cherry-pick whose source the catalog has forgotten lands on a branch that has the source's run. */
    PICK_OF_A_FORGOTTEN_SOURCE,
    /** A cherry-pick of a run's last snapshot counts as the whole run. */
    PICK_OF_PART_OF_A_RUN,
    /** A table that comes back is served with files that an engine has deleted meanwhile. */
    LOST_FILES,
    /** "Already committed" is also the answer where the catalog cannot tell. */
    FALSE_DONE;

    boolean isAvoided() {
        return !System.getProperty("simulation.open", "").matches("all|.*" + name() + ".*");
    }
}
