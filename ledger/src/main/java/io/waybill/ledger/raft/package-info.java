/**
 * Replicates the store with Raft. {@link io.waybill.ledger.raft.RaftLedger} is the way in, and {@code Replication} puts
 * the parts together.
 *
 * <ul>
 *   <li>A command goes from any node's {@code Proposer} to the leader's {@code Sequencer}, through the log, and into
 *       every node's {@code Applier}. A read waits in {@code Reads}.
 *   <li>The {@code Lookout} surveys the voters for the {@code DiskGuard} and the {@code LedgerClock}. {@code Upkeep}
 *       looks after the disk, and moves the {@code Marks} that the guard relies on.
 *   <li>{@code Membership} asks the leader's {@code RosterChanges} to add, promote and remove nodes.
 *   <li>{@code Engine} is JRaft itself. It reaches the store through {@code Callbacks} and {@code Checkpoints}, and
 *       other nodes through {@code RaftCalls}, {@code RaftAnswers} and {@code Elections}.
 *   <li>{@code Network} sends, and {@code Dispatcher} receives, a {@code Frame} on some {@code Topic}.
 * </ul>
 */
package io.waybill.ledger.raft;
