# A node with an old disk never caught up, since the leader waited for an offer that it had withdrawn

**Found by.** One run of `RandomFaultsTest` in CI, with seed 1. The same seed had passed on every earlier commit.

**How it showed.** A node that came back with an old disk said "Its disk is a copy, and it is catching up" for good. Two lines
were logged: the leader could not find `snapshot_344852193276309740`, and the node's copy was cancelled. Nothing was lost, but the
cluster had no vote to spare until the next election.

**Wrong guesses.** The changes to marks, rounds and surveys of the days before, because the test had never failed. None had a part. The
number in the log is a reader's id and not an index, so the leader had closed the reader of an offer that it had only just made. And there was no
second error, so it never made another.

**Cause.** A race in JRaft 1.4.1's `Replicator`, as old as our use of it:

1. Entries or a probe are on their way to the follower, which will refuse them, since its log is too short.
2. The leader takes a checkpoint and drops the log up to the one before.
3. A refused heartbeat or a timer starts another probe. Its place in the log is gone, so JRaft offers the checkpoint, and its state becomes `Snapshot`.
4. The first refusal arrives. JRaft forgets all calls in flight and closes the reader. On every other such path it also goes back to `Probe`; here it does not.
5. Its next offer is skipped because the state is `Snapshot`, and the answer to the first is ignored as out of date. Heartbeats for a dropped part of the log always succeed.

An empty disk is spared, since a probe at index 0 succeeds and resets the state. The first draft of the test used one, and passed without a fix.

**Fix.** Twice a second, a leader looks for a follower that its log no longer reaches and for which neither a call nor a timer is
outstanding, and starts afresh with it (`AbandonedOffers`). The rule does not name the state `Snapshot`, because a failed heartbeat turns that into an equally idle `Probe`.
Turning the late refusal into a failed call in `RaftCalls` was considered and dropped: that check would run outside the replicator's lock, and so would only narrow the race.

**Test.** `InterruptedCopyTest.aNodeCatchesUpThoughItsRefusalCrossesTheOfferOfACheckpoint` holds the probe, the heartbeat and the offer back, and
releases them in that order of events. Without the fix it fails with the same message and the same two lines in the log.
