/**
 * What a node trusts. The {@code Surveyor} surveys the voters, for the {@code DiskGuard} and the {@code LedgerClock}.
 */
package io.waybill.ledger.raft.guard;
