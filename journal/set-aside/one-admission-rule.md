# One admission rule

**Problem.** Requests waited in one line for up to 2 s while their callers left after 0.5 s and sent them again, so a cluster stayed
down after a burst. Killing the leader at the peak made about 70,000 commits give up. The line watched the JDK's scheduler, which
requests have since left, and it knew nothing of links, priorities or tables ([overload.md](overload.md)).

**Now.** `AdmissionRule` replaces that line and the semaphore on changes; [limits.md](../../docs/reference/limits.md) describes it. The bounds
on sockets, bytes and memory stay, as do those inside a table's queue and the log. All figures below are single runs. [taking-over.md](taking-over.md) has later ones.

## The model

`AdmissionRuleTest` runs the rule on one simulated core and link. Without the rule, its impatient burst ends at no commits a second.

| Tried | Result in the model |
| --- | --- |
| A pace that follows starts, and doubles while nothing queues | A flooded link queued 5 s: a request's cost shows too late |
| One that follows completions, and grows by a quarter | 1 s. The core also did up to 10% more, since it swung less |
| Charging a reply's bytes to the pace | Caused that 1 s, since bytes are known only at the end. Removed; the link's delay counts them. Peaks are now 0.3 to 0.6 s |
| Refusing at once, with each return booked | 40% fewer refusals in the burst. At three times capacity, refusals still take up to a fifth of the core |
| The same, for callers that ignore `Retry-After` | They spun, and throughput fell to a quarter. They are now held |
| A few free loads for every caller, in case it writes | A flood's first second cost commits 500 ms. Occasional readers have their own line instead |

Equal shares were not built: a hot table among 30,000 would get one turn a round.

## Which delay

The leader is killed at the peak of 4,000 commits a second, on the reference rig. Other parts of the node changed between runs too.

| Delay for a core | Commits/s after the kill, by 5 s | Survivors' machines | Outcome |
| --- | --- | --- | --- |
| The least of any loop, 5 ms | 1,278; 2,105; 1,657; 2,549 | 80 to 85% busy | Blind, since some loop is always idle. Stages took up to 900 ms, and connections reached their limit |
| The worst of any loop, 10 ms | 1,058; 1,721; 2,324; 2,465 | 65 to 90% | Noise alone throttled it |
| The lasting mean of the loops with connections, 3 ms | 1,355; 1,914; 2,551; 3,705 | 65 to 80% | Still too strict: tables stayed cold for longer |
| **The same, 30 ms** | 2,368; 3,707; 4,373; 4,191 | About 80% | 14 gave up. The backlog lasted until 10 s after the node's return |

The last three had a fixed, pre-touched heap of 8 GB, which cut collection from 14% of the CPU to 2%. The last two also had
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, which cut compiling after the kill from 27% to 9%. Neither is a default, so the
last row is not the product as shipped. That run's final check of the tables was cut short.

## Bursts

Three nodes that share two cores, with the generator on six others:

| Load | Result |
| --- | --- |
| Appends, overwrites and transactions at three times the closed-loop rate of 650/s, for 30 s | 670 to 840/s landed throughout, with no election, and the usual p99 returned with the backlog's end. 5,392 of 58,000 gave up, since the backlog outlasted 30 s |
| The impatient workload at 0.03 | Nobody gave up, and the usual p99 was back 10 s after the burst |

At a quarter on the reference rig, that workload **misses its target**. The generator held its limit of 53,600 operations in flight.

| Step | Operations that gave up | Usual p99 again |
| --- | --- | --- |
| The rule, with the 30 ms target | 114,000 | Not in 75 s |
| Work that outlasts its callers counts as a queue; a timeout no longer passes the bound on waiting. The burst came 25 s earlier from here on | 88,000 | Not in 55 s |
| A replay builds no JSON tree, and only two run out of turn | 30,000 | After 40 s |

Replays were the loop. A stock commit's replay reads its whole metadata file to see whether an expiry has deleted a list that it
names. A hot table's history grows in a burst, the replay then outlasts the timeout, and another follows. That scan is still 22% of
one node. It could be skipped if a receipt said how many snapshots had left the table.

## Floods

These **miss their target** too, of twice the others' p99. Half the peak ran beside them on the rig, with a p99 of 140 ms.

| Flood | Others' commit p99 | What we know |
| --- | --- | --- |
| 60,000 loads/s, nearly all served | 0.6 to 7 s | Links lost packets, and steady readers' own commits waited with the flood. The latter is changed, and was not measured again |
| 6,000 appends/s to one table, then 5,000/s by one caller | 1.6 to 7 s by group, over both | Mostly during the first. None of the others gave up. We did not find the cause, and the model does not show it |

## Wrong guesses

- That a low target costs little. Real loops are fully used only with tens of milliseconds queued, which one simulated core hides.
- That replays are cheap, and may always pass.
- That holding a request is free. It holds a connection, and a node has 10,000.
