# Disks that all went back by a moment served without acknowledged commits

- **Found by** a model that listed the promises. The manual gave it as a limit.
- **Showed:** all voters of a busy cluster lost power, and their disks went back by under 3 s. The cluster served without the last commits. `trust-disk` could lose them likewise.
- **Cause:** by default the voters vouched, so nothing but their disks recorded a commit when it was acknowledged.
- **Fix:** `raft.mark-every-commit` is on by default, in the server and in `RaftConfig`. Such a cluster now refuses to serve. The commits are still gone, since no disk has them.
  Vouching stays as a switch, with this loss as its price. Notes that 60f72f1d left open are still read, and then closed.
- **Tests:** `DefaultCommitRuleTest.disksThatAllGoBackByOneCommitDoNotServe`, which failed first. `VouchingReleaseUpgradeTest` and `LastReleaseUpgradeTest` upgrade from 60f72f1d.
  `FaultsTest`, `RandomFaultsTest` and `OverlappingFaultsTest` run under both rules.
- **Cost:** each commit waits for a write to storage, and a busy voter makes up to 100 writes and as many deletions a second. The latency was not measured for this entry.
  Changes without files stop as soon as storage does, and not 3 s later. If most disks go back by a moment, the cluster needs a salvage where it could heal before.
