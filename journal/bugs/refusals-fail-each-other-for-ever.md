# Refusals in a table's queue fail each other without end

**Fixed,** rank 2. **Found by** a model, which asked why `PlantedBugsTest` took 765 s at `ce5fbdcd` and about 20 s at other commits.

**How it showed.** Seed 3 of `READ_WITHOUT_ITS_INDEX` ran for 218 s and ended with stuck clients, long after its last fault. Over 9,000 attempts ended as stale while nothing was sent to the log.
The test passes over a seed that breaks another promise than the planted one, so only its time showed this.

**Cause.** No step is proposed behind one that was not. A step with a version took those behind it out of the queue, but a refusal left alone. Its retry then queued behind a step that it had just doomed,
whose retry queued behind it in turn. Each request gave up after 20 s, and its resend joined in again. The planted bug has no part in that.

**Fix.** A step that leaves unproposed takes all behind it out of the queue, and also one that is being built there (`Lane.abandonFrom`). Those were going to start again anyway.

**Test.** The two cases of `LaneTest` that begin with `aRetryDoesNotQueueBehind`. With the fix, that seed at that commit keeps every promise, in 1.8 s.

**Wrong guess.** We blamed the planted bug's stale reads, and capped each node's proposals in the test. The cap was never reached, since the loop proposes nothing.

**Not shown.** It was not reproduced on real nodes. It may explain a hot table that stood still with full cores in [BR74](BR74-stalls-after-overload.md), which stays open.
