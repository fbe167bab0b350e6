# Three nodes never clear a fault's backlog at the peak

Fixed for tables that consent to rebase. Open with `--defaults`, and for the limits on latency.

- **Found by** a tester, a model, in one run at full size on 0.6.0.
- **Shows:** three nodes of 8 cores took 4,010 commits and 11,050 loads a second. The leader was killed, and started again 30 s later. The backlog was still at the generator's limit 110 s after that, and 100,295 operations gave up. No commit was lost or doubled. An upgrade, a burst and a restart of all nodes end the same way.
- **Causes:** a refusal took about 0.22 ms on the event loops, where a served request took 0.14 ms, and each refused load came again. Two nodes refused 3,400 requests a second each, with over a core idle, while the returned one had 3.2 idle cores.
- **Tried, on nodes of one core:** refusing an operation once, calling it back slowly and then serving it first landed 15 to 18% more commits, but did not climb out of a deep backlog. Serving every load made the node collapse.
- **Fix:** a node refuses an operation once, reads no longer wait for the slowest loop, and weights follow spare cores. [The backlog](../the-backlog.md) has every run, and what is left.
- **Tests:** `BacklogModelTest` and `ShareTest`, on models. What is left shows only in a timed run.

Two failures that were seen in that run [are traced](the-generator-gave-up-an-expiry.md).
