# BR76: four ledger tests timed out on starved cores

**Open,** rank 2.

**Found by** a model, running the tests at a load average of 300 to 400.

**How it showed.** Four tests of the commit rule each waited a minute in vain. Their logs were not kept.

**Cause.** Not known for those four runs. [Starving the same classes again](ledger-tests-on-starved-cores.md) showed four causes of timeouts, two of them the system's, and each has been fixed.
Nothing proves that the first failures had no other.

**Suggested fix, not tried.** Run `ShortRollbackTest`, `UnmarkedCommitTest` and `ForgottenVoteTest` at that load again, and keep the logs.

**Test.** None is expected to fail, since no remaining cause is known. That entry names the tests of the two fixed bugs.
