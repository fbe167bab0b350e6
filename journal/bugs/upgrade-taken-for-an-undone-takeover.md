# An upgrade was taken for an undone takeover

- **Found by** the tester `v2-return`, a model, on real processes. It came with [the fix for takeovers by 60f72f1d](undo-of-an-earlier-releases-takeover.md), and was never released.
- **Showed:** a cluster of 60f72f1d began on a warehouse that an earlier cluster had taken over, and was upgraded. A table with one broken older snapshot went from 200 to 422,
  and a principal lost its secret, because that had once been rotated on a drill.
- **Cause:** `Succession` took any other id in `taken-over-by` for a successor's, though it may be older than the cluster.
- **Fix:** a cluster notes the first holder that it sees under `first-holder/`, and only a different one counts. One that has taken over itself needs no note.
  The takeover's time in storage was considered instead. `MarkStore` reads no times, and a node with a new disk has none to compare it with.
- **Test:** `FilesAfterATakeoverTest.aTakeoverFromBeforeAClusterBeganIsNoGapInItsHistory`.
- **Cost:** one write for each cluster, and one more read at a start.
- **What it left:** a cluster that first runs this release as it comes back notes its successor as the first holder. [The marks' dates](stand-in-goes-unnoticed.md) now show that one.
