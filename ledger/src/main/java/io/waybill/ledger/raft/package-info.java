/**
 * Replicates the store with Raft. {@link io.waybill.ledger.raft.RaftLedger} is the way in.
 *
 * <p>A command goes from any node's {@code Proposer} to the leader's {@code Sequencer}, through JRaft's log, and into
 * every node's {@code Applier}.
 */
package io.waybill.ledger.raft;
