# Weights follow spare cores

## The problem

At the peak on three 8-core machines, the leader was killed for 30 s. After its return it kept 3.2 idle cores and refused 221 requests a second, while the others refused 3,400 each. All weights were 100.
Three more runs on such machines showed the same in other forms.

| Run | What happened | Cause |
| --- | --- | --- |
| That one | The returned node was idle | Its machine was 1.6 times as fast, also before the kill. [The rule](weights-by-capacity.md) lowered only a node that was later than the median one, and the two full nodes were the median |
| A freeze | From 3 to 20 s after the thaw, a warm node had 2.5 to 6 idle cores, and the others refused 4,500 a second each | It grew back in 20 s whatever the others needed |
| A kill | The cold node had a weight of 97 about 25 s after it began to serve, with half a core idle, and refused as many requests as it served | It counted as prompt, since the median node was 2 s late too |
| The same | One survivor fell to 66 in the first 10 s, though both were full | It was the later of the two |
| A host took 3 of a node's 8 cores | Its weight stayed at 50, and a backlog of 14,000 formed beside 4 idle cores | The kernel counted the stolen time as the process's. So it seemed to work as much as the others, like the owner of a heavy table |

**What it was not.** We had suspected connections, forwarding, the leader's work and appointments. But 25 s after the thaw, the idle node served 5,000 to 6,500 requests a second, as many as the busier of the others. Our client follows the weights within a second, and the balancer after one reply.
An appointment is kept by the node that made it, but the client comes back to whoever owns the table then.

## Forwards

These are from the kill. They count requests that were passed on, whatever the owner answered.

| | Calm | Two survivors | 25 to 45 s after the restart |
| --- | --- | --- | --- |
| A second | 1,450 to 1,700 | 1,200 to 1,750 | 2,000 to 2,500 |
| Of all requests that were served | 10% | 11 to 14% | 12 to 16% |

So requests go straight to the owners also with a node dead, and while one returns. [An earlier guess](scheduler.md), that the balancer gives that up beside a node of little weight, no longer holds: only that node's own requests are forwarded.
The calm figure was still falling. We take it for first touches, since the generator has twelve balancers that each learn 30,000 tables. With two balancers and 2,000 tables it is 1 to 2%.

HAProxy learned only from replies that succeeded, and in a backlog half are refusals. After the thaw, an idle node passed on 300 requests a second only for their full owners to refuse them. It now learns from an owner's refusal too. That gain was not measured alone.

## The rule

A node's weight is what it has *earned*, times its *portion*.

- What it has earned falls only if it is [slow](slow-nodes.md) while its cores are not busy. Beside fuller nodes it grows up to nine times as fast as before, and it does not grow while the node's own work waits. A cold node still grows by no more than 7% a tick.
- The portion falls once the node's work has waited for a second, while a node with at least its weight has over a tenth of its cores idle and no such waits. It grows while the node has that much more to spare than the fullest, or while no node is full.

Nodes tell each other how full they are in a field of the ping that 0.6.0 sends as 0 and ignores. `/readyz?min-weight` goes by what a node has earned, or a rolling restart would wait for ever for the weakest machine.

The signal has to be the waits. A refusing node on those machines shows only 82 to 85% of its cores in use. And cores that are all in use say nothing where nodes share a machine, or a batch job of low priority runs beside one.

## On real nodes

Two nodes had one core each and the third had two, with TLS, authentication and the audit log. The peak's mix was offered at 1,100 commits a second, which is about all that they can do with equal weights, and the large node was away for 20 s.
The builds differ only in this rule, and ran in turn on a 32-core machine of their own. The compilers ran on other cores, and no run checked the promises.

| Fault | Rule | Waiting at the fault | At the return | 40 s later | Commits a second in those 40 s | Gave up |
| --- | --- | --- | --- | --- | --- | --- |
| Kill | Before | 9,322; 7,083; 6,243 | 23,035; 16,785; 17,712 | 29,794; 31,284; 26,237 | 722; 904; 764 | 8,747; 6,092; 5,024 |
| | Now | 2,415; 480; 405 | 12,473; 8,265; 7,921 | 23,742; 12,552; 10,783 | 779; 997; 1,019 | 1,638; 245; 198 |
| Freeze | Before | 12,151; 7,406; 1,711 | 29,118; 18,365; 15,732 | 25,359; 14,934; 20,035 | 942; 1,139; 859 | 8,788; 2,092; 3,656 |
| | Now | 2,268; 396; 998 | 14,915; 9,557; 9,659 | 15,158; 5,195; 3,639 | 1,059; 1,200; 1,238 | 1,289; 177; 103 |

**At most a fifth as many gave up in each pair, but no run cleared its backlog.** Much of the gain came before the fault, when the small nodes settled at weights near 40. The host also kept the old build's runs waiting about twice as long, so the table flatters the new one.
Between two survivors, the old rule's weights swung by 30 to 50 points in 5 s at worst, and the new one's stood still.

Two more pairs ran on a shared machine, on one-core nodes of which two lost about half of their time to a busy loop. After a kill, 3,840 and 105 operations gave up with the old rule, and 311 and 19 with the new. The first of those had no limit yet on the pace of a fall.

On three 8-core machines, one run had this rule among many other changes. Nobody gave up through a kill, no weight moved in the 50 s before it, and the returning node reached 100 in 20 s without refusing anything.

## In the model

`ClusterModel` now has machines of unlike speeds, tables that are dealt by the real hash and cost their heir a second of their work, and refused work that comes back.

The seconds from a node's return until the backlog is gone, in four seeds, after 30 s away at 75 to 78% of the capacity. A killed node begins at a fifth of its speed.

| Speeds, with the last node away | Killed: before | Now | Cut off: before | Now |
| --- | --- | --- | --- | --- |
| 1, 1, 1 | 32 to 35 | 32 to 33 | 38 to 41 | 28 |
| 1, 1, 1.6 | 37 to 40 | 34 | 43 to 45 | 31 to 32 |
| 0.6, 1, 1 | 43 to 47 | 42 to 43 | 47 to 52 | 35 to 36 |

It pays for that with moves. From the fault until then, tables with 0.9 to 2.0 times all the work changed their owner, where it was 0.8 to 1.2.

The share of work that waited over 500 ms while [machines change their speeds at random](weights-by-capacity.md#the-model), with their waits hidden from the dry run, and shown:

| Rule | 3 nodes at 50% | 70% | 85% | 12 nodes at 50% | 70% | 85% |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.3; 0.2 | 9.3; 9.2 | 22.7; 22.3 | 0.1; 0.1 | 2.4; 2.4 | 22.6; 22.2 |
| Now | 0.6; 0.4 | 9.3; 7.3 | 24.2; 23.4 | 0.3; 0.1 | 6.9; 5.0 | 20.3; 28.6 |

**That is no better, and worse on twelve nodes at 70%.** The old rule fell at once to what the node's share of CPU suggested, and this one waits a second and then feels its way.

**A table that fills a node still moves about.** With 30% of all work on one table, the worst of five seeds moved 2.9, 5.7 and 4.4 times all the work in a minute, at 60, 80 and 95% of the capacity. Before, it was 11.3, 6.2 and 3.4.

## Tried and dropped

| Option | Result |
| --- | --- |
| A rest that doubles with each relapse, as a slow node has | A heavy table moved a fifth as often or less. But a fall overshoots while a queue drains, and the rest kept that: 42 to 48% waited at 85% on three nodes |
| A rest of 30 s only if a fall leaves the node with much to spare | The same fault: 37 to 46% |
| Falling at once | Pauses that all nodes share moved tables, since one feels them first. On real nodes in bursts, half a second of patience let weights fall to 52 at 60 to 75% load |
| Falling faster beside idle nodes | At 60% load, a heavy table moved three times as often in the one seed in which it moved |
| Growing only while the node has spare cores | On paper: nodes that share a full machine are always level, so one that returned would keep a weight of 1 |
| Weights over 100 for the fast node | On paper: one weak node among twelve would move eleven weights, and the thresholds of 50 would lose their meaning |
| Weights in proportion to the work served for each busy core | On paper: it cannot overshoot, but it rests on the scheduler's estimates of cost, and does nothing for a node that was dealt more hot tables |

## What a move costs

When 10,000 tables came to two heirs at once, an append's reads of the ledger rose from 19.6 to 22.7 on one of them, and its GETs from 0.06 to 0.5, for about 10 s. That is little.
Yet from 2 to 7 s after the kill that node landed only 753 commits a second on 4.5 cores, and we have no profile of those seconds. On one-core nodes the first seconds' cost is in the event loops, at two to six times the calm figure, which fits clients that connect anew.

A planned stop of the leader took 1.4 s on one-core nodes at 70% load. One second landed half of the usual commits, nobody gave up, and the backlog was gone 5 s later. We left it as it is.

## Left

- With TLS, the balancer takes 4 s to give up a frozen node, and sends its tables' stock requests there until then. Passing over an owner that has requests and has answered none for half a second would spare most of them, though not the p99.
- A full node may refuse a load that it would only forward, even if the owner has spare cores. That happens once for each table that has moved, and for all stock loads of a node that has earned less than 50.
- A cold node that is always somewhat short stays low. In the kills above, the large node had a weight of 51 to 76 after 40 s.
- A node that works as much as the others keeps 50, so a machine whose cores are over twice as slow still keeps too much.
