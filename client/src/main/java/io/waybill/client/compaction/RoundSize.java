package io.waybill.client.compaction;

/**
 * How much a {@link Round} takes on. Rounds grow shorter only while they lose most of their work. Some conflicts must not
 * shorten them, since a hot table has some in rounds of any length, and short rounds fall behind its writers.
 */
record RoundSize(int groupFiles, int groupsPerCore) {
    /**
     * So many small files take a task some seconds. Commits go one at a time, and take longer the more files the table has, so
     * a job that is behind catches up only by large ones.
     */
    private static final int MAX_GROUP_FILES = 2000;

    private static final int MAX_GROUPS_PER_CORE = 1024;

    static final RoundSize FIRST = new RoundSize(MAX_GROUP_FILES, 1);

    /** @param planningWeighs whether planning took much of the last round's time, which calls for more groups */
    RoundSize next(int filesTried, int filesRewritten, boolean planningWeighs) {
        if (filesRewritten < filesTried - filesRewritten) {
            return new RoundSize(Math.max(Plan.MIN_FILES_TO_MERGE, groupFiles / 3), Math.max(1, groupsPerCore / 2));
        }
        return new RoundSize(
                Math.min(MAX_GROUP_FILES, groupFiles * 2),
                planningWeighs ? Math.min(MAX_GROUPS_PER_CORE, groupsPerCore * 2) : groupsPerCore);
    }
}
