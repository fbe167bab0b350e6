# BR74: a hot table stands still after a burst or a full restart

**Open,** rank 2.

**Found by** a model, in [the runs on overload](../congestion-collapse.md).

**How it showed.** After a burst, or with clients that time out in half a second, a hot table stalled for 10 to 30 s. When all nodes restarted under load on two cores each,
nothing landed for about 13 s, and `/livez` took over 3 s.

**Cause.** Partly inferred from profiles. Replays are served first and never refused, yet each searches its metadata file, even after its client has gone. A table's queue lies behind admission,
and keeps the commits of clients that have left. After a restart the compiler takes up to 38% of the CPU, and refusals are paced for a warm node.

**Tried.** A replay whose caller has gone no longer fetches and searches its version's file (`AbandonedReplaysTest`). **No gain is shown,** and the bug stays open.

The runs had a quiet 32-core machine, three nodes on two cores each, fast blobs, and 0.1 of the peak with timeouts of 500 ms and eight times the rate for 10 s. Each pair of builds took turns.
The profile covers about 15 s from 6 s after the burst.

| Build | Gave up | Longest wait of any table, s | Of the hot table, s | Replays in a node's profile, % |
| --- | --- | --- | --- | --- |
| 60f72f1d | 981, 5,637, 8,803 | 28, 36, 45 | Not kept | 19, 6, about 2 |
| 0e4cfe57 | 5,310, 1,695, 8,182 | 39, 23, 46 | Not kept | Under 3, 28, 5 |
| 38859141, just before | 3,228, 3,063, 1,017 | 29, 27, 27 | 0.9, 1.0, 0.8 | 2, 6, 3 |
| 560a0e42, with the change | 2,482, 1,296, 7,174 | 29, 27, 43 | 0.7, 0.4, 1.9 | 9, 0, 13 |

The first two rows give the busiest node's share, and the others the highest of the three. No run broke a promise, and four of the twelve had elections.

**Wrong guess.** We took replays for the cause. The worst runs had few of them, and where it was measured the hot table never stood still. The long waits were those of quiet tables, behind a backlog
that took 25 to 50 s to drain. The worst spells landed 185 to 330 commits a second, of about 1,200, and nothing stands out in their profiles, which show only Java code.

**Rejected without a trial.** Taking a commit out of its table's queue when its caller has gone. One that needs longer than its caller waits would then never land.

**Left to try.** Look at the collector's and the compiler's CPU in such a spell, and at the cost of new connections. Pace returns by the node's own rate. The restart was not run again.

**Test.** None. The stall depends on how much CPU the node has for its load, so no test fails every time on every machine.
