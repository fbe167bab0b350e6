# Scaling out

The target was 40,000 commits a second from 12,000 workers on 300,000 tables, and 1.7 times for each doubling. We missed
both: see [docs/scale.md](../../docs/scale.md) for the figures. Unless it says otherwise, each figure here is one run on
8-core virtual machines of uneven speed. The first series gave 8,966 commits a second on three and 13,300 on six.

## The peak on three machines

`peak.json` for 50 s, with no preloaded keys and no fault.

| | Blob and worker machines | Result | Cores a node | RocksDB gets, of node CPU |
| --- | --- | --- | --- | --- |
| First | 1 and 3; the generator was saturated | 3,993 commits/s, p99 of seconds | 4.2-5.5 | 12.9% |
| With a cache of small rows | 2 and 4 | 3,987 commits/s and 3,985 loads/s; append p99 141-212 ms native, 615-702 ms stock; no broken promise | 3.1-4.1 | 5.4%, profiled at four fifths of that load |

The cache and the machines changed together, so the better latency cannot be credited to the cache alone.

## Overload halted two nodes

The first scale run offered three nodes 9,000 commits a second, open loop, from 900 workers. That turned out to be their
capacity. Two nodes halted with RocksDB's "Too many open files", and the run's tables could not be checked. The machines
allow a process 20,000 files, and `limits.connections` defaulted to 20,000, so sockets could take them all. We did not
count the sockets at the time.

The default is now half the process's limit. That run has not been repeated, and all runs here predate the fix. The later
ones are closed loops, which find the capacity without guessing it and say nothing about overload.

## Why six nodes were not twice three

| Share of the nodes' CPU, by thread | 3 nodes | 6 nodes |
| --- | --- | --- |
| Requests (virtual threads) | 42.1% | 33.2% |
| Event loops | 25.2% | 22.1% |
| RocksDB compaction and flush | 10.2% | 16.8% |
| Writing to the store | 5.5% | 8.2% |
| Applying, and appending to the log | 5.3% | 6.8% |
| CPU of all nodes for one commit | 1.4 ms | 1.8 ms |

The last three kinds of thread run on every node for every commit. They grew from 21% to 32%, which explains most of the
extra CPU. About half of that is compaction and flush, so RocksDB's write amplification is the first thing to attack. Its
logs showed no write stall on six nodes.

We guessed that the closed loop was too small, since no machine was fully busy. Doubling it lowered throughput at both
sizes, and raised the p99 two to four times. The busiest node got busier and others idler, which suggests that the
operations queue at the slowest owner. Ownership took no account of a node's speed.

## Many small nodes on three machines

While no more machines were to be had, we pinned each node to two cores, with one, two or four on each of three machines,
2 blob machines and 4 worker machines. The workload was the same, and no promise was broken.

| Nodes | Operations under way | Commits/s | p50 / p99, ms | Limit |
| --- | --- | --- | --- | --- |
| 3 | 256 | 2,682 | 40 / 385 | One node at 2.0 cores, the others at 1.3 |
| 6 | 512 | 4,490 | 65 / 693 | Two nodes at 1.9 cores |
| 12 | 1,024 | 2,508 | 107 / 2,718 | The machines, 83% to 98% busy |

The first doubling gave 1.67 times. The second lost throughput, and we took no profile of it. With four nodes on a machine
the network tunnels have no cores of their own, four replicas share one disk, and twelve JVMs must each warm up on two
cores. So it does not show what twelve machines would do, but neither does it rule out a fault of ours at that size.

## First attempt: weights

If operations queue at the slowest owner, it should own less. Each node now lowers its weight in the rendezvous hash while
its machine is crowded and busier than the others'. We chose CPU as the signal over queue length, because a hot table or
slow blobs make a queue that moving tables would not shorten. Readings are smoothed and there is a band in which nothing
moves, since a random walk under a cap only goes down. The same weight lets a restarted node return gradually.

Three machines, one of which lost three cores to busy loops, in the order run:

| | Commits/s | p99, ms | The slow node's weight |
| --- | --- | --- | --- |
| Equal shares | 8,987 | 387 | 100 |
| Weights | 9,543 | 283 | 22 |
| Equal shares | 9,563 | 377 | 100 |

The p99 fell by a quarter. **No gain in throughput is shown**, so our guess about the slowest owner was at most part of the
story: no machine was much over 80% busy in these runs. The slow node also shed more than it needed to, because the busy
loops count as its load. On 24 machines the leader went to weights of 19 and 5, as intended; we did not run 24 without
weights. At the peak with TLS, weights moved in the two dearest of three runs, and we do not know whether they helped.

We have since dropped the feedback and kept the ramp. It rested on that one run, and it held a returning node down on a busy
machine. Its last form is at `98b3f87`. The ramp now begins at 1 and not 5, and covers a node that was frozen or cut off. Such
a node used to answer its first pings with what it believed before, and was handed its whole share while far behind.

## Second attempt: compress the log

With twelve ledgers on one machine, the leader wrote 19 KB for each 1.4 KB command. For 24 nodes at the target, that is
10 Gbit/s. We tried codecs on a real log, cut into pieces of the sizes that would be compressed.

| Piece | LZ4: ratio; µs a commit to pack / unpack | Zstandard, level 1 |
| --- | --- | --- |
| One commit | 1.4; 10 / 1.3 | 1.7; 20 / 13 |
| 8 commits | 3.0; 2.2 / 0.6 | 3.8; 5.1 / 2.7 |
| 80 commits | 3.6; 3.0 / 0.5 | 4.6; 2.2 / 0.9 |

So the leader compresses whole rounds: among 24 nodes, one proposer's parcel is too small to shrink. LZ4 won because every
node unpacks, and it needs no native library. The ledger alone, on 24 machines with 6,000 synthetic commands in flight:

| | Commands/s | The leader writes | Its thread that writes to the store |
| --- | --- | --- | --- |
| Plain | 17,200 | 627 MB/s | 38% busy |
| Compressed | 41,500 | 499 MB/s | 87% busy |

Without this, the leader's network would have held 24 nodes below what 12 carry.

## Third attempt: the thread that writes to the store

On 24 machines the catalog then carried 27,374 commits a second, and that one thread took 0.7 of a core on every node.
RocksDB's write, with encoding the batch, was 77% of it, and correcting the row cache 22%. Splitting a batch among writers
is unsafe: a flush between the parts would store rows without their log position. So we moved the encoding to the thread
that applies commands, and spread a large batch's corrections over several threads.

| | Before | After |
| --- | --- | --- |
| The ledger alone on 7 machines, three alternated runs | 43,959; 42,008; 50,437 | 51,485; 47,235; 51,427 |
| The catalog on 24 machines | 27,374 | 28,957 |
| Writing thread; applying thread, as shares of a node's CPU there | 19%; 9% | 12%; 13% |

The ranges overlap, and 6% is within what like runs differ by. We kept it because the profile shows the two threads now
evenly loaded. The work per commit is no less.

## What would reach the target

Applying, storing and compacting are half of each node's CPU at 24 nodes. No tuning removes that, since every node stores
every row. A non-voter needs only the heads of all tables and the history of its own, so the next design would have it
skip the rest, and fetch a table's rows from a voter when it gains the table. Past that, each warehouse needs its own log.
We built neither.

Unexplained: the CPU that does spread rose from 1.0 to 1.3-1.6 ms a commit between 3 and 24 nodes. Faster runs give
their tables longer manifest lists, and each connection carries fewer requests, but we did not separate these.
