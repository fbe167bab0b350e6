package io.waybill.server.credentials;

/** What a principal's grants let it do with a table's rows. Each includes those before it. */
public enum Privilege {
    READ,
    APPEND,
    WRITE
}
