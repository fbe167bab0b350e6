# BR76: four ledger tests timed out on starved cores

**Closed,** rank 2.

**Found by** a model, running the tests at a load average of 300 to 400.

**How it showed.** Four tests of the commit rule each waited a minute in vain. Their logs were not kept.

**Cause.** Not known for those four runs. [Starving the same classes again](ledger-tests-on-starved-cores.md) showed four causes of timeouts, two of them the system's, and each has been fixed.
Nothing proves that the first failures had no other.

**Checked again.** `ShortRollbackTest`, `UnmarkedCommitTest` and `ForgottenVoteTest` each passed 20 of 20 runs at 560a0e42, four at a time on two cores that other work also used.
The machine's load average fell from over 200 to about 30 meanwhile, so it never reached that of the first failures.

**Test.** None is expected to fail, since no remaining cause is known. That entry names the tests of the two fixed bugs.
