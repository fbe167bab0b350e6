package io.waybill.catalog.simulation;

/**
 * A known bug, which {@link OpenBugsTest} shows. Random runs keep clear of it unless {@code -Dsimulation.open} is set.
 * Remove it with its fix.
 */
enum OpenBug {
    /** A register goes by a Flink sink's last checkpoint, which need not be its highest. */
    CHECKPOINTS_OUT_OF_ORDER,
    /** A register hides that a run had a snapshot which has expired, so a cherry-pick of the rest passes for the run. */
    PICK_OF_A_REGISTERED_PART,
    /** Once part of a later run has expired, a run of one snapshot that was rolled back cannot land again. */
    REDO_BELOW_AN_EXPIRED_PART;

    boolean isAvoided() {
        return System.getProperty("simulation.open") == null;
    }
}
