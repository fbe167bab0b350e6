# BR74: a hot table stands still after a burst or a full restart

**Open,** rank 2.

**Found by** a model, in [the runs on overload](../congestion-collapse.md).

**How it showed.** After a burst, or with clients that time out in half a second, a hot table stalled for 10 to 30 s. When all nodes restarted under load on two cores each,
nothing landed for about 13 s, and `/livez` took over 3 s.

**Cause.** Partly inferred from profiles. Replays are served first and never refused, yet each searches its metadata file, even after its client has gone. A table's queue lies behind admission,
and keeps the commits of clients that have left. After a restart the compiler takes up to 38% of the CPU, and refusals are paced for a warm node.

**Suggested fix, not tried.** Drop the work of clients that have gone, remember each metadata file's verdict, and pace returns by the node's own rate.

**Test.** None. The stall depends on how much CPU the node has for its load, so no test fails every time on every machine.
