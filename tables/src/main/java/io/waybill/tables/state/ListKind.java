package io.waybill.tables.state;

/** The lists in table metadata that grow with history. Each entry is a row. */
public enum ListKind {
    SNAPSHOTS("snapshots", RowKind.SNAPSHOT),
    SNAPSHOT_LOG("snapshot-log", RowKind.SNAPSHOT_LOG),
    METADATA_LOG("metadata-log", RowKind.METADATA_LOG),
    STATISTICS("statistics", RowKind.STATISTICS),
    PARTITION_STATISTICS("partition-statistics", RowKind.PARTITION_STATISTICS);

    private final String field;
    private final RowKind rows;

    ListKind(String field, RowKind rows) {
        this.field = field;
        this.rows = rows;
    }

    public String field() {
        return field;
    }

    RowKind rows() {
        return rows;
    }

    byte[] key(long tableId, long ordinal) {
        return rows.of(tableId).fixed(ordinal).pack();
    }
}
