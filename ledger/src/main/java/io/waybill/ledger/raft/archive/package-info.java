/**
 * A copy of the ledger in storage, from which a cluster is restored after every disk is lost. {@link
 * io.waybill.ledger.raft.archive.Archiver} writes it, and {@link io.waybill.ledger.raft.archive.Restore} reads it.
 *
 * <p>Three invariants make locks and conditional writes needless:
 *
 * <ul>
 *   <li>Only what is committed is written, in its cluster's own folder and under a name that determines its bytes. So a
 *       second shipper, a replaced cluster or a late write can only repeat what is true. Claims keep that so if the log forks.
 *   <li>A segment is written only after the segment or checkpoint that it follows, and a checkpoint's manifest only after
 *       its files. So the archive's end can always be restored, and a gap before it is damage.
 *   <li>A node prunes only after it has stored a checkpoint, and only what precedes one that is older than the retention.
 * </ul>
 */
package io.waybill.ledger.raft.archive;
