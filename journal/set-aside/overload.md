# Past capacity

The gate described here has since been replaced: see [one-admission-rule.md](one-admission-rule.md).

**Problem.** Offered about twice what it could do, a node ran out of open files and halted. Looking into that, we found that
the halt was only the last symptom: well before it, throughput fell to a tenth and stayed there after the burst had ended.

**Method.** The peak's mix at 0.12 of its rate, with each node pinned to one core after warming up, and six times that rate
for 20 s. One core is a harsh setting on purpose: the generator keeps as many operations in flight as it would against large
nodes. Single runs on a machine that others were using. We counted each node's sockets, and the changes of owner in its log.

| Step | Commits/s in the 50 s from the burst's start, by 5 s | Changes of owner a node | Most sockets |
| --- | --- | --- | --- |
| Sockets limited where they are accepted (`0d6674e`) | 15 to 480, median 120 | 23 to 26 | 14,181 |
| A door, pings beside the log, quieter clients (`ea0ccf7`) | 10 to 751, median 280 | 6 to 10 | 17,035 |
| Forwarding over one connection (`aa864db`) | 346 to 995, median 705 | 2 to 3, all at start-up | 9,976 |

The last run had two generator processes and the others three, so at most 15,000 operations in flight against 22,000. That
flatters the last step by an amount that we did not measure.

## Four loops that fed themselves

1. **Pings waited behind clients.** They shared the event loops with 7,000 ready sockets, so a busy node looked dead. Its
   tables moved to owners that had to read them from disk, which made those look dead. Pings now use the ledger's
   connections and a thread of their own ([liveness.md](liveness.md)).
2. **Our client left slow nodes.** A probe that took 300 ms closed every waiting call's socket, and each was sent again through
   another node to the same owner. It now asks the other nodes ([client-failover.md](../client-failover.md)).
3. **Forwards competed for sockets.** Each took a connection, new ones timed out in the accept queue, and the request went to
   a cold second choice ([forwarding.md](../forwarding.md)).
4. **New work crowded out work under way.** A commit needs a core about six times, and each time it queued behind
   everything that had arrived since.

## What to admit

| Option | Verdict |
| --- | --- |
| A limit on requests in flight | Kept as a bound on memory, but no number is right. Requests that wait for slow storage, a turn or an election cost nothing, and wide tables cost a hundred times what narrow ones do. |
| A few tokens, each freed when its request first runs | Not built. The scheduler stays with a queue while it is not empty, so a door that refills its queue would starve the rest. |
| A window for each owner at the receiving node | Not built. It would save forwarding a request only to have it refused, but needs a feedback loop between nodes. |
| **Admit while at most 64 threads wait for a core** | Chosen. It measures the shortage itself, so it needs no tuning for the machine or the tables. |

A request waits up to 2 s at the door before its 429. Refusing at once looks kinder, but a refusal costs about 100 µs, and
22,000 clients that retry each second would spend two cores on it. A request whose key is decided is never refused.

## With two cores a node

At a quarter of the peak, and five times that for 10 s. A closed loop of 400 did 2,260 to 3,090 commits/s on the same cores.

| Seconds from the burst's start | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | Backlog gone | Gave up, of 95,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First run | 2,845 | 2,644 | 2,182 | 1,295 | 1,381 | 47 s | 20 |
| Second run | 2,669 | 2,486 | 2,010 | 1,387 | 2,005 | not by 50 s | 613 |

Throughput holds during the burst, but the backlog drains slowly. What is left of it by then is mostly stock commits to hot
tables. Their histories grow while expiry loses its races, each commit moves the whole history four times, and the node that
owns most of them spends a sixth of its time collecting garbage. The door does not help there, since it serves all tables alike.

## The run that halted a node, again

900 workers offered 20,000 appends a second for 25 s to unpinned nodes at `f0c0a52`, with 26,000 in flight. No node halted,
the most open files were 13,316 of 20,000, nobody gave up, and throughput rose to 17,400 a second as the code was compiled.

## Twice the peak for 30 s

| `overload.json` or its like, single runs | Commits/s in the burst | Gave up | Backlog at the run's end |
| --- | --- | --- | --- |
| `9e7e8ce`, 32 cores | 4,600 to 5,100 | 6,505 of 480,000 | Still there after 40 s |
| The code of `f00a48d`, 26 slower cores that barely held the peak | 3,000 to 5,400 | 25,633 of 459,000 | Still there after 45 s |

A machine with a quarter to spare needs 90 s to work off such a burst, so neither run could show recovery.

## When the generator is short of cores too

Half the peak, four times that for 20 s, and 35 s more, with everything on 26 cores that carry about 4,500 commits a second.
Served in order at that rate, nobody would wait 30 s. Single runs on a busy machine, each step on top of the last.

| Step | Gave up, of 240,000 | Commits/s over the run, of 3,999 | Worst 5 s or so |
| --- | --- | --- | --- |
| `92fe742` | 14,147 | 3,369 | 604 |
| One queue for all groups; overdue merges; fewer probes; a wait for a connection is not a timeout | 5,024 | 3,406 | 1,530 |
| Slots for each group again, started in order; connections by rate; a larger starting heap, since dropped | 10,651 | 3,665 | 2,624 |
| Groups' slots overlap; the stand-in finds its snapshot in the commit's reply | 325 | 3,546 | 2,453 |
| A young generation of fixed size in the generator | 71 | 3,989 | 2,824 |

Most of the collapse was the generator's own.

- **Groups took turns for the cores,** so small groups never waited and the largest waited past 30 s. The hot tables kept their
  full burst rate, where a stock commit's cost grows with that rate.
- **Each stock worker had ten or twenty connections,** where Iceberg's client has 100. A hot table's writer sends 60 requests a
  second, so it queued on itself once a request took 170 ms. This also inflated the worst group's p99 at the peak.
- **Slots in proportion to rate** starved the groups whose operations take four requests. One shared pool let stuck hot writers
  take all of it. Slots that overlap do neither.
- **Collecting garbage took 20 to 24% of the generator.** G1 missed its pause goal and shrank the young generation to 1.2 GB, so
  every waiting operation was copied.

One loop was the catalog's. Its merges in the background lost every race, lists reached 100 manifests, and then each stock
writer merged by itself, for 8% of the generator's CPU. A commit now merges once that is overdue. At an ordinary load of
row deltas the change makes no difference: a p99 of 344 ms against 359.

Of the last 71, 59 were row deltas, which give up if their base is expired while they wait. Throughput is lowest in a burst's first ten
seconds, when heaps grow: first touches of memory were 9% of the nodes' CPU.

## Wrong guesses

- We thought that halving `limits.connections` would protect the open files. Sockets were counted on the event loops, long
  after the acceptor had opened them.
- We thought a limit on connections was harmless once a burst was over. Clients' pools keep what they opened, so the limit
  stayed reached for the ten minutes of the idle timeout. A crowded node now closes idle connections.
