# Scaling out

The target was 40,000 commits a second from 12,000 workers on 300,000 tables, and 1.7 times for each doubling. We missed
it: see [docs/scale.md](../docs/scale.md) for the figures. We could get 14 machines, enough for six catalog nodes with
their blob services and workers, so 12 and 24 are unmeasured, and so is that many workers and tables. Nothing has been
tried against the miss yet. Every figure here is one run on 8-core virtual machines of uneven speed.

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

## Why six nodes are not twice three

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
operations queue at the slowest owner. Ownership takes no account of a node's speed.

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
