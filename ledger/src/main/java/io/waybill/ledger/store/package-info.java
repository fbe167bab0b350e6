/**
 * The ledger's state machine. {@link io.waybill.ledger.store.Replica} decides commands, the same way over any backend;
 * {@link io.waybill.ledger.store.Store} is a replica on RocksDB.
 */
package io.waybill.ledger.store;
