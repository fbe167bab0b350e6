# A restore without the first location fenced nobody

- **Found by** a model, as a tester, from reading, and then on real processes.
- **Showed,** with a warehouse of two locations, X and Y, and a restore that listed only Y, as it must while X is out of reach:
  - A backup's restore said "The old cluster can no longer start". It started, and one key landed on both clusters, under two snapshot ids.
  - The archive's restore did halt it. But when the operator went back, it was no drill, and landed its successor's key again.
- **Cause:** a cluster leaves its marks, and asks for its successors, only in its first location. A claim finds other clusters by those marks, and only the archive also names its own.
- **Fix:** each cluster leaves its id in its rows before it serves, and a claim halts all that its rows name (`Forebears`). A node that finds a notice in a further location copies it to its first, with the successor's line, before it halts.
- **Rejected:**
  - A mark of each cluster in every location. A restore would then halt an independent catalog that shares a further location, and the check for running clusters would not warn of it.
  - A file with the id in each backup. A drill claims long after its restore, from any node, so the id has to be in the rows.
  - Leases that ask every location. Any bucket could then stop the whole catalog.
- **Left:** the old cluster's leases rest on X, so the claim's wait does not bound it. A node that is paused, or slow to read Y, can commit until its next look at Y. A backup from before 0.6.0 names no cluster.
- **Test:** `OneWriterTest.aClaimInAFurtherLocationAloneEndsTheBackupsCluster`.
