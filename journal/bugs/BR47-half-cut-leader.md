# A leader that nobody could connect to, or whose large packets were lost, stayed

- **Found by** a tester of the replicated core, a model.
- **Showed:** two healthy voters of three, or four of five, committed nothing for as long as the fault lasted. With a wrong MTU every node said that it was ready.
- **Cause:** only heartbeats decided who leads, and they are small and use only the leader's connections.
- **Fix:** nodes exchange large echoes, and [turn a partial cut into a whole one](../partial-cuts.md) (`Echoes`, `Reachability`). A node whose echoes do not reach the leader or a majority is not ready.
  In one run each on real processes, the others served after 5 s behind the firewall, after 6 s with five voters, and after 4.7 s with the wrong MTU.
- **Tests:** `PartialCutTest`, of which every case failed first, and `PartialCutsUnderLoadTest`. `SlowIsNotCutTest` shows that hanging storage and disks cause no election.
  The fault suite has `FIREWALLED_LEADER` and `WRONG_MTU`.
- **Cost:** one more connection to each peer, and 20 to 132 kB a second sent to each, by calculation. A node that returns after 3 s or more waits for an echo each way. The CPU was not measured.
  Earlier releases refuse an echo, which counts as its return, so the cure is whole only once all nodes are upgraded.
