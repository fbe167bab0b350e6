# Two ceilings, and what 40,000 commits a second would need

## The question

Every node applies every commit, and one node prepares every transaction. Adding nodes relieves neither. The target is three times the peak, or 12,000 commits
a second on twelve 8-core nodes. We set the rule first: if either ceiling is under 18,000 a second of the peak's mix, we bring back
[diskless nodes](set-aside/diskless-nodes.md) or [transactions in parts](set-aside/transactions-in-parts.md). Otherwise they stay out.

**Both are above it, so the design stays.** All of this is arithmetic on one measured run. Nothing here was run at 12,000 a second.

## What was measured

Three 8-core nodes on separate machines carried the peak with slow blobs, and each was profiled for 15 s before any fault. That is 60,000 commits,
as many loads, and 17,773 samples of 10 ms.

| µs of a node's CPU for each commit in the cluster | Follower | Follower | Leader |
| --- | --- | --- | --- |
| Appending to the log, one thread | 9 | 7 | 9 |
| Applying, one thread | 15 | 14 | 17 |
| Writing to the store, one thread | 19 | 20 | 22 |
| RocksDB's flushes and compactions | 42 | 37 | 22 |
| Together | 85 | 78 | 70 |

All three nodes together spent 2.96 ms on a commit and its load. Less three times 0.077, that leaves **2.73 ms that spreads** over the nodes.
Compactions come in bursts, so 15 s gives them only roughly, and this store had no old keys. The sum does agree with the 0.07 to 0.09 ms of [the earlier series](scale.md) on up to 24 machines.
We counted collections and idle threads' wake-ups as work that spreads, though a little of them does not.

## Applying

At 18,000 a second each node spends 1.4 cores on it. The busiest single thread, the store's writer, is 0.4 of a core, and would be full at **46,000**. The ledger alone once
stored 41,000 to 51,000 a second, which agrees. The leader spent about 0.07 of a core more than a follower on sending, pacing and read indexes. That goes by rounds
and followers rather than by commits, so eleven followers should cost it about 0.4.

## Transactions

The peak has 18 transactions a second, of three tables on average. Their parts are 1.35% of the commits. The dearer part could have been the loans, since
the borrower serves *all* requests of a table for 2 s, and popular tables are borrowed most. A table with a share *p* of the traffic is on loan for about 1 − e^(−2λ*p*) of the time, where λ is the parts a second.
We summed that over the workload's 100,000 tables.

| Commits a second | Transactions | Ordinary tables' traffic on loan | The borrower's extra cores |
| --- | --- | --- | --- |
| 12,000 | 54 | 0.9% | 0.7 |
| 18,000 | 81 | 1.4% | 1.2 |
| 18,000, with ten times the share of transactions | 810 | 9.9% | 11 |

A busy borrower's weight falls to 50, which leaves it 60% of its own tables. Among twelve nodes it then reaches six cores at **21,000** a second, where the others do at about 20,000.
So it is no earlier limit than they are. With no tables of its own it would reach 35,000. This ceiling depends on the mix, as the last row shows.
The peak's transactions also never touch a hot table, and each one that they kept on loan would move its 60 commits a second to the borrower.

## The limit that we expect instead

| Commits a second | Nodes | Cores a node | The borrower's, at full weight |
| --- | --- | --- | --- |
| 4,000 | 3, as measured | 3.9 | |
| 4,000 | 2 | 5.8 | |
| 12,000 | 12 | 3.7 | 4.4 |
| 12,000 | 8, after a zone's loss | 5.0 | 5.7 |
| 18,000 | 12 | 5.5 | 6.7 |
| 18,000 | 8 | 7.5 | 8.7 |

These machines pay for their network with cores that the profile leaves out. Two of them [have carried the peak](peak-through-a-death.md), but in the very run that was profiled they did not.
So six cores is the edge, and eight survivors have little to spare. If the target is missed, we expect the cause to be the 2.73 ms, four fifths of a survivor's CPU, which neither set-aside design lowers.
Stock clients' requests are also forwarded in 11 cases of 12 where they were in 2 of 3, which these figures leave out.

## 40,000 a second, on paper

| | |
| --- | --- |
| Applying | 3.1 cores on every node, and the store's writer at 0.8 to 0.9 of a core. That leaves a returning node almost nothing to catch up with |
| Nodes, to survive a zone | 57 of eight cores, or 21 of sixteen, at three quarters of their cores |
| The leader's link, with 21 | 0.45 KB for each commit and follower: 2.9 Gbit/s |
| Each node's disk | About 410 GB for a day's keys and notes. A new node must copy that while the others hold 16 GB of log for it, which is five minutes: 11 Gbit/s |
| Storage | The nodes make 2.56 PUTs and 2.30 GETs and HEADs a commit: 102,000 and 92,000 a second. They write 20 KB a commit, or 68 TB a day |
| S3's limit | 3,500 writes and 5,500 reads a second for each partition of a bucket's keys, so at least 30 partitions. S3 splits them only gradually, and answers SlowDown meanwhile |

So one log could just be made to carry it, and could not be operated: the writer has no slack, and no node could be replaced. Four clusters of 10,000, each with its own
namespaces, need no new code, and give up transactions between them. Diskless nodes would save the cores, but their three replicas would keep the same writer and the same copy.

The bill would stop a user sooner. These are S3's list prices in us-east-1 as third parties quote them, and they leave out the machines and all that engines write.

| | Price | A day at 40,000 a second |
| --- | --- | --- |
| PUTs | $5 a million | $44,000 |
| GETs and HEADs | $0.40 a million | $3,200 |
| Bytes between zones: two thirds of 30 KB to clients and of 6 KB between nodes, and 6 KB of log | $0.02 a GB | $2,100 |
| Keeping one day's files | $0.023 a GB and month | $52 |

That is $14 for a million commits at any rate, and nine tenths of it is PUTs. Fewer files for a commit would save more than anything that zones can.
