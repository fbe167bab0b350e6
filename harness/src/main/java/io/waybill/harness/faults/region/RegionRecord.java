package io.waybill.harness.faults.region;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the clients and the operator saw, before a region was lost and after its standby was promoted. A table is named
 * {@code WAREHOUSE/TABLE}.
 *
 * @param givenUp the promotion's report
 * @param archiveUntilMillis how far that report says the replica has the archive
 * @param promoted by table, the commits whose files a scan found after the promotion, in any order
 * @param redone the same after every commit was made again under a new key
 * @param missingFiles what those loads named, and the replica lacked
 * @param lackedFiles those that the report calls missing, and that the replica did lack
 */
record RegionRecord(
        List<Commit> commits,
        List<GivenUp> givenUp,
        long archiveUntilMillis,
        Map<String, List<Long>> promoted,
        Map<String, List<Long>> redone,
        Set<String> missingFiles,
        Set<String> lackedFiles) {

    /**
     * An append to one table or a transaction.
     *
     * @param id its snapshot's in each table, and part of its files' names
     * @param status the old cluster's answer, or 0 for none
     * @param resent the new cluster's answer to the same request
     */
    record Commit(long id, List<String> tables, int status, long answeredMillis, int resent, boolean wasReplayed) {}

    /**
     * One table's part of a change.
     *
     * @param lacks the file that it is said to lack, or empty
     * @param isPastAGap whether it lies past a gap in the archive
     */
    record GivenUp(String table, long id, String lacks, boolean isPastAGap) {}
}
