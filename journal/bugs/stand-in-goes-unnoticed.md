# A cluster did not notice that another had run in its place

- **Found by** three models, as testers, on real processes.
- **Showed:** after going back to the old nodes, loads named deleted files, keys were applied again and a removed principal read again. The successor had been made by 60f72f1d, or from a backup without a takeover.
- **Cause:** such a successor writes nothing that names the cluster which it replaces, except a notice that the operator deletes.
- **Fix:** every release writes background marks, and storage dates them. A starting node looks for a stopped cluster whose last mark is over 3 s later than its own cluster's, and widens the gap for it (`StandIns`).
  It writes no background mark until then, so a crash or another node's start cannot erase the evidence.
- **Rejected:** any new cluster's marks would also count each drill. The ledger's standstills are recorded only from 5 minutes, and by another clock. No mark lasts from a cluster's beginning.
- **Cost:** one listing at each start, 256 more once the whole cluster has been stopped, and 5 s of watching if there is a later mark. A drill from a backup that outlives the live cluster, and stops before that starts again, counts as its successor.
- **Test:** `FilesAfterATakeoverTest.aClusterThatIsUpgradedAsItComesBackSearchesBeforeItServes`, and four in `KeysAfterATakeoverTest`, of which two are about drills.
- **Still open:** a node that fails to list at that start logs a warning and serves, since a denial cannot be told from an outage. A successor that still runs passes for a drill.
- **Since then:** [epochs](../epochs.md) have replaced this search.
