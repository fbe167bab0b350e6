# Failover in about half a second

The target is no gap over 1 s, with no needless election on a busy machine. JRaft looks for a silent leader once in each
timeout, so it notices after one to two timeouts, plus up to a second of random delay. With a 300 ms timeout it had
measured 354 to 2,087 ms, and stalls of 225 ms made 300 tight.

We separated the two: the timeout is 450 ms, and the check runs every 25 to 100 ms. No run at full load held an election
without a fault, even at a load average of 194 on 32 cores. The current figures are in
[docs/internals/replication.md](../../docs/internals/replication.md).

| Step | Why | Effect |
| --- | --- | --- |
| Give up on a leader whose connection closes | A killed process says so | The election is over 80 ms later. We hoped for a 100 ms gap, but the kernel took 200 ms to tear the JVM down before it closed the sockets |
| Of two crossing pre-votes, only one is granted | Frequent checks make both followers stand at once. One split vote cost 804 ms | Splits are rarer, not gone |
| A leader that hears no majority resigns aloud | Otherwise followers who still hear it wait a second timeout | The same gap as a full partition |
| Resend on the new term's first entry, not on a timeout | A frozen leader returns no error | Frozen and cut off cost the same |
| A node with much to apply lets others stand first | It would win and then not serve | By reasoning; not timed |

## A wrong guess: short ballots

To recover from split votes quickly, we closed a ballot after 150 ms. Then one failover took three elections and
1,044 ms. Thirty-four more would not repeat it. A vote takes three syncs in a row, so we suspected the shared disk, and
added 80 ms to each:

| Ballot | Gaps in five partitions, ms |
| --- | --- |
| Closed after 150 ms | 740, 776, 777, 998, 1,035 |
| Open for 1.5 s, but closed 50 ms after a refusal | 723, 726, 760, 761, 762 |

## On a starved machine

Killing the leader at 720 appends a second on 8 cores once left gaps of 1.3 s, and 4.1 s at worst. The same trials now give
0.3 s and 0.5 s, on 8 cores of a different host. We changed nothing in elections. The log takes a third of the CPU that it
did ([paced-rounds.md](paced-rounds.md)), and pings no longer queue behind requests, so we cannot say which helped.

A JRaft leader gives up after 90% of the timeout without a majority, before its followers would. We expected that to be the
source of needless elections, and tried 150%, with three ledgers on two cores beside busy loops:

| Busy loops | Elections at 90% | At 150% |
| --- | --- | --- |
| 16, twice 50 s | 0 | 0 |
| 40, for 60 s, with more load than could be carried | 7 | 6 |

It made no difference and would slow one kind of failover, so we left it.

## Patience that grows

On real links at the peak, needless elections came with echoes of 300 to 4,000 ms and collections of 200 to 300 ms. A longer
fixed timeout would break the 1 s target for every failure. Now a node waits twice the worst delay that it has seen lately.

- **An outage must not teach.** A partition of 30 s would otherwise make the next failover slow. A silence of over twice
  the patience is ignored, so patience grows by steps, and one sudden pause of a second still costs an election.
- **JRaft could not have learnt it.** It gave up on a heartbeat after 225 ms and dropped the late answer, so a longer round
  trip could keep no leader at all. Our own hang-up after a second of silence had the same fault.
- **With two nodes left, only the leader can cause an election,** by resigning or by agreeing to a pre-vote. It would only be
  elected again. So it now does neither while the voters in touch are too few to replace it.

The leader of an idle cluster was stopped 24 times, 1.5 s apart: three rounds of 150, 300, 400, 550, 700, 900, 500 and 300 ms.
One run each.

| Nodes up | Elections at `f05b5af` | Now | Changes in a node's list of owners at `f05b5af` | Now |
| --- | --- | --- | --- | --- |
| 3 | 15 | 0 | 48 | 0 |
| 2 | 15 | 0 | 24 | 0 |

We could not delay packets on these kernels, so a slow link is covered only by reasoning and the runs at the peak.

## Two runs that failed

`faults failover` failed its last check at `045d90f` and at `153b071`: 3,367 and 483 of 201,600 appends were never
acknowledged. One kill of the leader in each left a gap of 5.8 and 7.6 s. We blamed patience, but the logs show every election
after a kill over within 160 ms of the first sign of the death. In both, the first 60 s of load on cold JVMs had taken 120 to
130 s, against 69 s at `27a0e44`, with no fault and no change of owner. The run passed at `518079c`, with no gap over 0.81 s.
Admission and the tables' queues had changed in between. We did not find which change mattered, and each is one run.
[A later search](reading-the-lower-layers.md#stalls) found three stalls of cold or busy nodes.

## Bugs that tests found

- A leader that had just been removed waited 30 s, on stopping, to hand over to a cluster that no longer spoke to it.
- A removal right after an election was refused as costing the majority, because for a moment every node is catching up.
  The leader now gives them 3 s.
