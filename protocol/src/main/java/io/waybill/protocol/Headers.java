package io.waybill.protocol;

/** The HTTP headers that Waybill reads and writes. */
public final class Headers {
    /** Request: a UUIDv7 under which a change takes effect at most once. */
    public static final String KEY = "Idempotency-Key";

    /** Request: {@code true} lets the catalog move an append or compaction onto a newer base; {@code false} forbids it. */
    public static final String REBASE = "Waybill-Rebase";

    /** Request: a short text that is kept with the key if a table's change lands, and is shown in the key's lookup. */
    public static final String INTENT = "Waybill-Intent";

    /** Request: who is asking, so that a writer that lost can be given a turn. {@code /v1/config} hands one out. */
    public static final String CLIENT = "Waybill-Client";

    /** Request: for how many milliseconds its sender waits, so that a full node answers in time. */
    public static final String TIMEOUT = "Waybill-Timeout-Ms";

    /** Request: how many of those have passed before a node reads it. */
    public static final String SPENT = "Waybill-Spent-Ms";

    /** Request: where its sender's new tables must lie, URL-encoded. {@code /v1/config} hands it to a client that names a further location. */
    public static final String LOCATION = "Waybill-Location";

    /** Request: the versions that an append's sender holds. Its receipt then describes the versions that it made. */
    public static final String HELD = "Waybill-Held";

    /**
     * Request: the cluster that it is meant for, as {@code /v1/nodes} named it. Another's node answers 503. Response:
     * in that 503, the node's own cluster, if it has a leader.
     */
    public static final String CLUSTER = "Waybill-Cluster";

    /** Request: the caller's span, as W3C Trace Context names it. */
    public static final String TRACEPARENT = "traceparent";

    /** Request: what a reader does with a scan's plan: {@code standard}, {@code engine} or {@code queries}. */
    public static final String PLAN_FOR = "Waybill-Plan-For";

    /** Reply: the snapshot that the original commit added. */
    public static final String SNAPSHOT_ID = "Waybill-Snapshot-Id";

    /** Reply: whether the outcome was decided by an earlier request. */
    public static final String REPLAYED = "Waybill-Replayed";

    /** Reply: the node to which the request was forwarded, if it was. */
    public static final String OWNER = "Waybill-Owner";

    /** Reply: the node that received the request, by which a load balancer learns where an {@link #OWNER} is. */
    public static final String NODE = "Waybill-Node";

    /**
     * The warehouse's prefix, for a path that has none. {@code /v1/config} has clients send it, since Waybill's own of 0.5.0 leave
     * the prefix out when they look a key up or follow events, and would get the first warehouse's.
     */
    public static final String PREFIX = "Waybill-Prefix";

    private Headers() {}
}
