package io.waybill.catalog;

import io.waybill.ledger.HeapShare;
import java.util.List;

/**
 * What an operator decides about the catalog.
 *
 * @param warehouses the locations that the catalog may read and write; new tables go under the first
 * @param checkDataFiles whether new data and delete files must exist inside a warehouse
 * @param cacheBytes the heap that cached tables and manifest lists may take
 * @param maxInFlight the changes that this node works on at once, and the resends that may wait for them
 * @param workingBytes the heap that requests may take between them, for parsed bodies and files
 * @param collectorRequests how many requests a second this node may send to storage in order to delete files
 * @param hidesRetries whether the FileIO may repeat a deletion without saying so, as any foreign one may
 * @param archives the archive's location, if it has one of its own
 */
public record Settings(
        List<String> warehouses,
        boolean checkDataFiles,
        long cacheBytes,
        int maxInFlight,
        long workingBytes,
        int collectorRequests,
        boolean hidesRetries,
        List<String> archives) {
    public static final int DEFAULT_COLLECTOR_REQUESTS = 5000;
    public static final long DEFAULT_WORKING_BYTES = HeapShare.WORKING.bytes();

    public Settings(List<String> warehouses, boolean checkDataFiles, long cacheBytes, int maxInFlight) {
        this(warehouses, checkDataFiles, cacheBytes, maxInFlight, DEFAULT_WORKING_BYTES);
    }

    public Settings(
            List<String> warehouses, boolean checkDataFiles, long cacheBytes, int maxInFlight, long workingBytes) {
        this(
                warehouses,
                checkDataFiles,
                cacheBytes,
                maxInFlight,
                workingBytes,
                DEFAULT_COLLECTOR_REQUESTS,
                false,
                List.of());
    }
}
