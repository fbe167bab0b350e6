package io.waybill.catalog.simulation;

import java.util.Set;
import org.apache.iceberg.SnapshotRef;

/** What a request asks of one table or name. A {@code base} is the version that its client had loaded. */
sealed interface Intent {
    /** What a write asserts about its branch. */
    enum Assertion {
        AT_BASE,
        BASE_IS_ANCESTOR,
        NOTHING
    }

    record Write(Version base, Assertion assertion, Plan plan) implements Intent {}

    /** A rollback, a tag, a retention, the start of a branch or, with a null ref, its removal. */
    record SetRef(Version base, String name, SnapshotRef ref) implements Intent {}

    record Expire(Version base, Set<Long> snapshotIds) implements Intent {}

    record AddColumn(Version base) implements Intent {}

    record Create(String name) implements Intent {}

    record Register(String name, Version file, boolean overwrites) implements Intent {}

    record Unregister(String name) implements Intent {}

    record Rename(String from, String to) implements Intent {}

    record Drop(String name) implements Intent {}

    record Undrop(String name) implements Intent {}
}
