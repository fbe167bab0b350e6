# One cut link gave a table two owners, and one starved

- **Found by** a tester of the replicated core, a model.
- **Showed:** the link between two followers was cut. Appends to a hot table through the one that did not own it got 503 for 49 s, and that node stayed ready.
- **Cause:** each took the other for dead. The second owner always built on a version that the first had just replaced.
- **Fix:** followers that are [cut from each other](../partial-cuts.md) send their pings and forwarded requests through the leader (`NetworkMessenger`), so they agree on the owners again after about 4 s.
  In one run, all 74 such appends landed, the slowest in 0.2 s.
- **Test:** `PartialCutTest.followersThatLoseEachOtherTalkThroughTheLeader`, which failed first. The fault suite has `FOLLOWERS_APART`.
- **Cost:** one more hop while the cut lasts. The leader also relays pings to a dead node, in vain. A leader of an earlier release relays nothing.
