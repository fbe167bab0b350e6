# Zones

## The problem

With twelve nodes in three zones, three tables in eleven had their standby in their owner's zone. The loss of that zone would hand them to cold nodes, just when cores are shortest.
Nothing told an operator that two voters shared a zone, and no test could lose several nodes at once.

## Who owns a table

Released clients compute owners too, and must still find them in a healthy cluster.

| Option | Verdict |
| --- | --- |
| Hash to a zone, and then to a node in it | Every released client would go to the wrong node in 11 cases of 12. Zones of unequal size would also get equal shares |
| Leave the hash, and keep two standbys: the next node, and the next in another zone | No client changes, but standbys would read and cache 27% more |
| Leave the hash, and keep the only standby in another zone | The commoner fault, one node's death, would then find three tables in eleven cold |
| **Keep the first owner, and pass over its neighbours when a table has to leave it** | Chosen. One standby serves both faults |

Old and new clients agree while all is well, and also while a whole zone is out. They differ only while single nodes are out or slow, on three in eleven of the tables that those have lost, and that costs a hop.
A rule of "always another zone" would give a dead node's tables to nodes that have just started, if the other zones have no others. So it holds only while a preferred node has a weight of 50.

A lopsided layout is its weak case: a zone's only node stands by for all tables of a large zone, if there is no third. The status warns of such a layout.

## Where a zone is kept

| Option | Verdict |
| --- | --- |
| In the member's name, in Raft's configuration | Nodes of 6335daf could not parse it, and giving an existing node a zone would mean replacing it |
| In the answer to a ping | The least code. But a node that starts after a member has died never learns that member's zone, and would choose other owners than its peers for as long as it stays dead. Two owners undo each other's commits |
| **In a row that each node writes for itself** | Chosen. It waits for cluster format 2, so no old node is ever a member while zones count |

## Voters

The cluster does not move votes by itself. A voter that looks dead may only be cut off, and replacing each voter that a zone's outage takes would leave two in one zone afterwards.
`member replace ID` chooses by one rule, the zone with the fewest other voters, which both refills a zone and spreads crowded voters. It refuses an even number of voters,
because a repeat after an interruption would otherwise promote a second successor.

## Twelve nodes on one machine

We meant to have twelve cores to ourselves, and found afterwards that a test suite had taken more than half of them. So **all three runs are void.** They ran
`workloads/zones.json`, shortened, without the optimizing compiler.

| Commits a second offered | Faults of the leader's zone | Result |
| --- | --- | --- |
| 300 | Kill; partition | Overloaded from the first second. Mostly under 70 a second landed, and over 56,000 operations gave up. We stopped it before its check |
| 60 | Kill; partition | Just overloaded before the faults, and 987 gave up. A time limit ended it during its check |
| 60, with the change below and a less busy machine | Kill; freeze, both applied as an operator would | Nobody gave up, and no promise was broken. Each fault cost one election, and a gap of 766 and 959 ms |

In the third, the commits' p99 was 809 ms before the kill, 1,184 in the 3 s after it, and at most 1,307 later, which is 1.6 times and so over the limit of 1.5.
For the freeze it was 686, 1,240 and 994. One transaction of a real stock client took 7.1 s. The leader used 0.8 of a core, and the others 0.35 to 0.5.

`faults --nodes 6 --zones 3` with nine losses of a zone, three of each kind, kept every promise.

### Nodes gave up their tables one after another

The first run was useful all the same. Within 15 s of the kill, **each of the eight survivors cut its weight to 0**, and afterwards one to three nodes at a time owned everything.
We had believed that the median made this impossible, since the faster half always keeps its tables. That holds at each instant. But a node without tables is idle, the idle ones
soon set the median, and a node that was cut rests before it grows again. The rule that spares a busy node did not apply, because these waited for cores that others used.
A full link would do the same on separate machines.

Now a late node counts as busy whenever half of those that answer are under 50. In the model of twelve nodes, fewer than six were left as owners after 53 s before the change, and never after it.

The rule that a node which lags for 1.5 s loses its tables has no such bound. It did not show here, but it once [took 24 owners down to 3](set-aside/diskless-nodes.md#the-collapse-at-ten-times-the-peak).
We left it, since nodes that answer pings and cannot reach the leader must lose their tables however many they are. It then showed on separate machines, and [has a bound now](outside-check-of-zones.md#the-lag-rule).

### What twelve nodes cost each one

From 15 s of the second run, before its faults, in thousandths of a core. The code was not optimized, so these are upper bounds for that rate.

| | Three voters | Three non-voters | Grows with |
| --- | --- | --- | --- |
| Pings, dry runs and weights | 8 to 10 | 9 to 11 | Nodes |
| Marks, notes and surveys of the voters | 14 to 23 | 7 to 8 | Nodes, on a voter |
| Read indexes | 7 to 8 | 3 to 5 | Nodes, on a voter, since a non-voter asks all three |
| Sending the log | 4 to 11, as the leadership moved | 0 | Rounds times nodes |
| The connections between nodes, forwarding included | 26 to 30 | 19 to 26 | Messages |
| Sweeps and standby, for 501 tables | 1 | 1 to 2 | All changed tables, which every node lists |
| Loans | Under 1 | Under 1 | Transactions |

None of it was worth changing. The commit rule concerns only the three voters, whatever the number of nodes. [The ceilings](ceilings.md) have what grows with the rate.

## A new node's copy

A node that copied a checkpoint kept nine pieces of 2 MB under way. On a link of 1 Gbit/s that could be a queue of 150 ms, in front of the leader's commits.

| Option | Verdict |
| --- | --- |
| A fixed rate | No one figure suits all links, and a low one never ends: at 12,000 commits a second a node must copy about 120 GB within the 16 minutes of log that the others hold |
| Copy from a neighbour, or from the archive | Spares the leader altogether, but is a second way to install a checkpoint |
| **A non-voter asks for one piece at a time** | Chosen. The queue is at most 2 MB, and the rate follows the link. A voter still hurries |

We ran four nodes whose loopback was limited to 1 Gbit/s, with 12 million keys, fast blobs and 100 appends a second. The generator removed the non-voter and added it again.
The machine was very busy, and the first 15 s of each run were still warming up, so we compare with the last window of 5 s before the copy.

| | Commit p99 before, ms | In the windows during the copy | Highest p50 of a second | From the copy's start until it served |
| --- | --- | --- | --- | --- |
| Nine pieces | 237 | 634, 521, 317 | 233 | 19 s |
| One piece | 103 | 133, 93, 73 | 77 | 18 s |
| Nine pieces | Void: the machine was too busy to create the tables | | | |
| One piece | 246 | 305 | 160 | Over 26 s, when the run ended |
| Nine pieces, on a quieter machine | 69 | 164, 183, 125 | 84 | 9 s |
| One piece, likewise | 32 | 81, 76, 48 | 45 | 13 s |

The last two are the fairest pair. The copy now adds about 50 ms to the p99 where it added 115, and takes half as long again. **With fast blobs that is still 2.5 times the p99, over the limit of 1.5.**
With slow blobs 50 ms would be within it, and [a later run](outside-check-of-zones.md#adding-and-removing-a-node) was. The slowest commit, at 563 ms, came in the second in which the new node began to serve. Removing the node took the p99 from 45 to 60 ms, and from 81 to 68.

We were wrong about the queue. Samples of it 200 ms apart reached 18 ms with nine pieces and 12 ms with one, and never 150. So the gain is more likely from the lower rate. The link's limit was shared by all traffic, so a commit crossed it several times.
The leader also reads its whole checkpoint once to check it, at full speed, which we left. It could hurt on a disk with a low limit on throughput.

## On separate machines

**The question.** Do twelve 8-core nodes carry three times the peak through the loss of a zone, and if not, what stops them? Twelve nodes on one machine were overloaded at a fortieth of that rate.
The smallest rig that answers it is three times the peak's: nine machines for blobs and fifteen for the load. Six nodes at the peak itself check the rule for sizing.

**They do not.** We used eight or nine machines for blobs and thirteen for the load. [Another page](earlier-benchmarks.md#six-and-twelve-nodes-before-050) has the last three runs.

| Build | Offered | Hosts took, of the worst node; of the worst blob machine | Result |
| --- | --- | --- | --- |
| Near `6080d398` | 12,000 from the first second | 36% in a test before; 46% | Landed 7,000 to 11,000 in nearly every window. Owners changed several times a second. Stopped unchecked |
| Near `91673d9c`, with [the new lag rule](outside-check-of-zones.md) | 4,000, 8,000 and then 12,000 | 46%; 60%, of their busy time | Carried 12,000 for 10 s. Then weights fell, up to six nodes were out at once, and it landed 6,500 to 8,800. Stopped unchecked |
| The same, on the same machines | 8,000 | 13%; 18% | Carried through a cut and a kill of the leader's zone, at 4.73 ms a commit |
| The same, six nodes | 4,000 | 36%; 44% | Carried the cut's first 18 s. Then a blob machine dropped 694,000 packets, and its writes took 10 s. We did not find out whether our retries prolonged that |

**The bottleneck is the nodes' CPU.** We had computed 0.08 ms on every node for each commit, from three nodes with 30,000 tables. A fit to three and twelve gives 0.23, which also takes in the extra forwarding.
With 100,000 tables, RocksDB's compactions took 12 to 14% of the nodes' CPU, and its reads 13%. Half of the reads were of tables that had moved or were cold, and a fifth were conditions whose
rows had left the cache. By that fit, eight survivors need 6.1 cores each at 12,000 a second, and have about 5.5. The lag rule did not keep the owners still under a real overload.

We tried write buffers of 200 MiB with a first level of 1 GiB. In one pair of runs of `StoreBenchmark#costOfACommit`, a command took 51 µs for 57, and a cold table's first row 75 for 63. That was not worth the memory.

The limit is below 1.5 times the target, which calls for [nodes that store nothing](set-aside/diskless-nodes.md). We did not build them again. We learned of the limit too late to test so large a change.
