package io.waybill.harness.bench.workload;

import java.time.Duration;

/** What a worker can be asked to do. */
public enum Operation {
    APPEND,
    OVERWRITE,
    DELETE,
    COMPACTION,
    SCHEMA_CHANGE,
    EXPIRE,
    MULTI_TABLE,
    LOAD,
    OLD_RETRY,
    UPSERT,
    LIST,
    CREATE,
    DROP;

    /** An {@link #EXPIRE} leaves snapshots younger than this. */
    public static final Duration NEVER_EXPIRED = Duration.ofSeconds(10);

    public boolean isCommit() {
        return this != LOAD && this != OLD_RETRY && !isOnNamespace();
    }

    public boolean isOnNamespace() {
        return this == LIST || this == CREATE || this == DROP;
    }

    public boolean addsSnapshot() {
        return isCommit() && this != SCHEMA_CHANGE && this != EXPIRE;
    }
}
