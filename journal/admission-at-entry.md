# Admission at the receiving node

**Problem.** With [one line at the owner](admission.md), a flood of loads still raised commits' p99 two to four times. A load costs its owner's catalog 14 µs, and
the event loops that receive and forward it several times that. We inferred that the flood queued in the sockets, where nothing has a rank.
`/livez`, which never leaves its loop, agreed: it took up to 290 ms in a flood.

**Now.** The same `Admission` also runs before the router. It passes on 16 requests for each loop, and then waits until every loop has looked at its connections (`Loops`).
So a loop reads all that has come, and the line decides what goes on. Only the reads of a client with over 100 recent ones are held.
The first version held every request, [which was wrong](#holding-every-request). The sections before that one measure that version.

Two smaller changes came with it. `ReconnectStorm` refuses only the first request of a connection, and only from a loop's third long round, so a thaw should not start it.
And a node counts its carriers as its cores. One of a local cluster counted 32 where it has four, so it let 256 threads queue and called refused clients back eight times too fast.

## Method

Three nodes were pinned to two or three cores each, on one half of a 32-core machine, with the generator and the blob service on the rest of that half. The other half had a second such run.
The load is the peak's mix at 400 commits a second. The flood is `wrk` on 3,000 connections, as 50 clients. A p99 is the mean of each second's over a window.
"Before" is `2e6559b6`. "After" has all three changes, and also a larger young generation and cheaper replays. **Each cell is one run** unless it lists more. None broke a promise.

## What the line gains by itself

These nodes had two cores. The build with the line also had the rule for a loop's third long round, and timed its hedges on the storage loop.

| | Before | With the line | The line, resting 4 ms after each round | The line without `ReconnectStorm` |
| --- | --- | --- | --- | --- |
| Flood, slow blobs: commit p99, from about 700 ms | 1,380-2,240, and 2,480 as it closed | 950-1,160 | 690-750 | |
| The flood's loads a second | 18,600 | 22,500 | 8,000 | |
| Timeouts of 500 ms, eight times the rate for 10 s: commits/s by 5 s | 441, 709, 626, 884 | 627, 1,067, 1,103, 1,141 | | 1,238, 1,388, 1,282, 1,737 |
| Commits that gave up | 4,391 | 2,562 | | 1,846, with an election |

- **Resting** hides a flood entirely, because it leaves cores idle. But it caps each loop at 4,000 requests a second on any machine, so it was not kept.
- **Without `ReconnectStorm`** more landed at first, and 30 s later the cluster fell to 185 a second. We had hoped to delete it. But this showed what its blind refusals cost:
  they throw away commits whose loads have been paid for. After all the changes that run gave 1,236, 1,214, 881 and 1,263, with 484 that gave up and no election.

## All changes together

| | Before | After |
| --- | --- | --- |
| Flood, three cores, slow blobs: commit p99, from about 700 ms | 1,190-1,320 | 750-820 |
| The flood's loads a second; the slowest `/livez`, ms | 33,100; 289 | 37,100; 64 |
| Then all nodes are killed: the usual p99 is back after | 35 s | 25 s |
| Commits that gave up | 1 | 0 |
| 4,400 commits a second for 30 s, two cores, fast blobs: commits/s in the burst | 1,180, with the 10 s after it | 1,530 |
| While the backlog lasts | 1,150-1,180 | 1,610-2,100 |
| The usual p99 is back, after the burst's end | Not in 60 s | In 50 s, which is the first 10 s window without a backlog |
| Commits that gave up; elections | 59,785; 1 | 27,226; 0 |

That cluster's capacity in a closed loop was 1,520 commits a second, rising from 1,320 to 1,680 as its code was compiled. The rates in the burst are computed from each run's total and its other windows.
Three times capacity for 30 s leaves 60 s of work, and the generator's workers give up after 30, so some must.

Impatient clients at 0.25 of the peak had a whole 32-core machine, with nothing pinned, and a shortened run. They time out after 500 ms, retry at once, and offer eight times their rate for 10 s.
The generator was at its limit of operations in flight in all of these.

| | Commits that gave up |
| --- | --- |
| An earlier series: `6335daf` | 8,717; 1,143; 1,162 |
| The same series, with the line at the owner | 4,477; 94; 8 |
| Before; the host withheld CPU in the last two | 427; 1,726; 1,585 |
| After, in turn with those | 3; 3; 6 |

## Holding every request

We had reasoned that idle loops go round at once, so the line sets no rate. But a loop that waits 5 to 10 ms for a core passes on 1,600 to 3,200 requests a second, and
a survivor at the peak needs 7,000 from two loops. On separate machines with the leader killed, two nodes landed 1,500 to 2,300 commits a second with cores idle, in three runs, and
3,800 with the limit lifted. The hosts took CPU in those runs, so that cause is likely and not proved. No run on one machine had shown it. Since `b43160ae` the line holds only a flood.

**That version is not measured,** so the gains above for bursts and restarts may not hold. Our one run, on two-core nodes of a machine with a load average over 200, outlasted its time limit
and gave no report. Its cold start fell behind, and 309 operations gave up. It then kept its rate through a flood of 14,500 loads a second. With slow blobs and eight times the rate for 15 s,
it landed 640 to 1,040 commits a second, and 12,900 more operations gave up.

## What is still missed

[Later runs](congestion-collapse.md) measured the narrowed line, and found why `/livez` waited.

- **A restart of all nodes** lands nothing for 5 s and less than is offered for 5 more. That is the compiler, and [no option cures it](cold-start.md#options-when-all-nodes-restart).
- **Impatient clients on two-core nodes** land about 80% of capacity, and 58% in the worst window. Refusals were 37% of all requests, and the compilers took a core of the six.
  Four in five of the commits that gave up were the one hot table's.
- **`/livez` on a new connection took up to 1.6 s** in those bursts, and 3 s or more after a restart and on a busier machine. We did not find out whether it waits to be accepted or to be read.

## Wrong guesses

- That a hot table's writers starve because their waiting loads count against them. Counting only loads that had started moved their p99 in the model from 23 s to 22, and was not kept.
- That a bound on busy readers' loads under way would do. It was not built, since such a bound is a rate that falls with the network's delay.
