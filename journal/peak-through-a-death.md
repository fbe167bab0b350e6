# The peak through a node's death, on separate machines

## The question

Do two 8-core nodes carry the whole peak, with slow blobs, once the leader is dead, and where does their time go?

One 32-core machine cannot say. Three such nodes are 24 cores, and at 0.15 of the peak the generator and the blob service took 3.4 cores to the
nodes' 5.5. There the survivors also inherit the dead node's cores, and no message crosses a network.

The rig is the smallest that answers it: three 8-core machines for the nodes, three for the blob service and five for the load. A run is
[void by the generator's own rule](../docs/reference/workloads.md#what-voids-a-run), and void runs are reported too.

## Every run

The peak with slow blobs and no keys, for 200 s after 30 s of rehearsal, timed from 45 s. The leader is killed or frozen at 100 s, for 30 s. The nodes ran from
the package with its own options, and without an archive. The blob machines had six cores. Each row is one run, in this order, and the last three had the same
machines and generator. No run broke a promise.

| Build | Fault | Hosts took, of a node's CPU; of the others' | Gave up | Elections | Longest gap, ms | CPU for a commit, ms | KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `a6618de`, **void** | Kill | 14%; up to 43% | 16 | 1 | 733 | 2.85 | 58 |
| `477bf1c` | Kill | Under 10%; up to 10% | 2 | 1 | 480 | 2.37 | 58 |
| 6335daf, **void** | Kill | 13%; up to 14% | 2,280 | 2 | 574 | 2.73 | 149 |
| `477bf1c` | Freeze | Under 10%; up to 23% | 3 | 1 | 642 | 2.28 | 58 |

The commits' p99 in milliseconds, by the second after the fault from which they were due. The node returns at 30.

| | -7 | 0 | 3 | 8 | 13 | 18 | 23 | 28 | 33 | Worst later |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a6618de`, kill | 1,310 | 4,620 | 3,811 | 2,269 | 1,711 | 1,326 | 1,214 | 1,337 | 1,674 | 1,793 |
| `477bf1c`, kill | 832 | 1,906 | 1,624 | 1,125 | 1,052 | 1,288 | 1,205 | 1,040 | 810 | 880 |
| 6335daf, kill | 1,443 | 4,817 | 9,126 | 18,776 | 29,229 | Never | Never | Never | Never | Never |
| `477bf1c`, freeze | 1,030 | 6,476 | 1,268 | 1,080 | 996 | 926 | 1,133 | 1,846 | 1,101 | 1,194 |

**Two nodes now carry the peak and drain its backlog, and the target is still missed.** The first and third rows lost about as much CPU to their hosts
and began with about the same p99, so they are the fairest pair. In the third the generator reached its limit in flight.

## What misses

- **A few give up,** with or without a fault. In the new builds each was a stock row delta, which Iceberg ended with "is not an ancestor of". It says that when the
  starting snapshot has expired, which takes 10 s here. We think that these are strict writers on the busiest ordinary tables, whose retry reads storage for each
  snapshot since its base and so never catches up. We did not keep those runs' events. But `workloads/strict-beside-appends.json` gives four tables the mix and rate of the peak's busiest
  ordinary one, 11 commits a second, with blobs of 32 ms. In one run on quiet cores, 15 row deltas ended that way, and **the appends beside them had a p99 of 4.4 s,**
  presumably from turns. With six tables and 25 ms none gave up, and the slowest took 8 s. That guess was wrong: [overwrites were the cause](turns-beside-appends.md), and that page has the cure.
- **After a kill,** the first 3 s are within 2 s, but the windows from 3 and 18 s are over 1.5 times the p99 before.
- **After a freeze,** the first 3 s have a p99 of 6.5 s. That is about the workers' timeout of 5 s and one more commit, so we take it for requests that had been sent to
  the frozen node. Only a client or a balancer can resend those sooner. The window of its return is also over the limit, and six operations of Iceberg's unaided clients failed.
- **With no fault,** all appends together had a p99 of 585 and 717 ms. We did not run the peak without a fault, and so have no clean figure for the worst groups' 425 and 760.
- **CPU** is 0.87 of 6335daf's in the one pair, not half. A backlog makes batches larger, which flatters the old build. [The profile](where-the-cpu-goes.md) is flat.

## Wrong guesses

We expected that only a much cheaper commit would let two nodes carry the peak. The commit is hardly cheaper in CPU, and they do. The nodes now send each other 23 MB a second where they sent 167,
and these machines pay for their network with cores that the nodes' figures leave out. The admission rule, the election timeout and the compiler's options changed too.
We did not run them apart, so we cannot say what each gains. `a6618de` already had the standby, and nothing here tells whether it helps.

Young collections took 32 to 43 ms on average, about every 1.5 s. A commit passes two or three nodes, so they are in its p99.

## A second question

Do the windows after a kill, a cut, a freeze and a slow spell stay within their limits when the survivors are nearly full, and when they also ship an archive?
At a tenth of the peak on one machine they do, once [a silent node loses its requests](silent-nodes.md). But there the survivors have cores to spare and no
backlog forms. The same rig answers it, with several faults in a run.

**No.** Two nodes are at their limit, so the answer depends on the machines. Those of a rig differ in generation, and in what their hosts' other tenants take.
Each number below is a new set of machines. All runs had an archive, and none that was checked broke a promise.

| Rig | Build | Leader is | Commit p99 before, first 3 s, worst later, ms | Gave up | Remarks |
| --- | --- | --- | --- | --- | --- |
| 1, the oldest processors | Near `fb9c654` | Cut off, frozen, killed | 997; 19,169; never | 92,496 | Two nodes landed 2,600 to 3,300 a second, and had not caught up by the next fault |
| 2, the newest | Near `33b3bfb` | Killed | 864; 2,619; 1,987 | 1 | |
| 2 | The same, with a fifth of the heap young | Killed | 811; 2,263; 1,560 | 0 | Within 1.5 times from 8 s on, through the return |
| 2 | That, with 4 carriers and 4 HTTP loops | Killed, another node | 962; 3,113; 5,644 | 1 | |
| 3, **void** | `7124a56` | Cut off three times | 1,114; never; never | 17,686 | A host took 14% of a node. We applied the third cut late |
| 4, **stopped** | `dcc64a9` | Killed | | | A host took nearly half of a node's busy time |
| 4, two machines replaced, **void** | The same, with no line at the receiving node | Killed | Never, throughout | 10,816 | One machine of load lost 64%. The nodes landed 3,800 a second |
| 4, **void** | `dcc64a9` | Killed, another node | 1,735; never; never | 21,459 | 1,500 to 2,700 a second, and two elections |
| 5, **void** | `e27fe17`, with no such line | Killed | 1,346; 3,498; 2,847 | 4 | The weakest node was the victim |
| 5, **stopped** | `e27fe17`; `f1f6056` | Killed | | | Both were behind before the fault |
| 5, **void** | Near `2f2969f` | Killed | Never, throughout | 18,483 | The weakest node was out of CPU in 95% of the seconds |
| 5, that machine replaced | The same | Killed | 1,166; 4,493; 5,485 | 15,506 in the run | None in this fault. The new machine was again the weakest, and the victim |
| | | Cut off | 1,087; 22,757; never | | The weakest survived |
| | | Frozen | 18,432; 17,449; 16,957 | | The weakest was the victim. The others held the earlier backlog about level |
| | | Stuttering | 1,484; 22,168; never | | The weakest survived |
| 5, **stopped** during its check | The same | Killed three times | No report | 203,683, with loads | 1,100 to 2,400 a second after the first kill, and never caught up. We do not know what the hosts took |

### The roofline

A node gets about 5.5 of its 8 cores, since the network's tunnels take the rest. A commit and its load cost 2.7 to 3.0 ms, so two nodes can do 3,700 to 4,100 a second,
against 4,000. Once they fall behind, a commit costs 3.6 to 4.6 ms, and they land 2,000 to 3,000. In a profile of that state the JVM's own threads, mostly the collector's, had 18% where they
usually have 5, and reads of RocksDB 9% for 4. The nodes also reach their limit of connections, and their links drop packets. Three nodes then need about 50 s to catch up.

So the target needs a commit that is about a quarter cheaper, or four nodes. We found no single gain over 3%. The largest left are a heap filter for snapshot ids (1.5%), fewer of the 4.8
requests to storage, and a share of tables that follows a survivor's speed. We did not run four nodes.

### What each change gained

| Change | By itself |
| --- | --- |
| A floor for the young generation | Under a backlog G1 had shrunk it until it paused 80 ms in every 550. At a fifth of the heap, the first 3 s went from 2,619 to 2,263 ms, in one pair. We ship 12%, so that a large heap's pauses stay under the election timeout, and did not time that alone |
| Fewer carriers and more loops | Worse, though with another victim. Not adopted |
| [A line at the receiving node](admission-at-entry.md) that held any request | Worse in both pairs, which are void. It now holds only floods |
| Resending after 0.8 s of [silence](silent-nodes.md) | Busy nodes passed for silent. It is now 4 s |
| A replay skips what it does not need of a metadata file | That search was 2.9% of overloaded nodes' CPU, 2.3 of it building trees. Not timed afterwards |

**Not shown.** No cut-off leader has been carried at the peak, in five tries. Kills collapsed on the same machines, so we put it down to them, but have not ruled out a cause of its own.
A power loss was not run.

## A third question

Which work is wasted once two nodes have fallen behind, and does a cheaper commit, or a fourth node, end the collapse? Only separate machines keep a dead node's cores from the survivors at this rate.

**The collapse is rarer, and the target is still missed.** Each letter is a new set of machines. We did not run four nodes or a power loss.

| Rig | Build | Leader is | Commit p99 before, first 3 s, worst later, ms | Gave up in the run | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| A | `ed105c93` | Killed | 783; 1,713; 1,242 | 3 | 2.81 |
| A | The same | Cut off | 847; 5,693; 2,607 | 15, and 39 of unaided clients | 2.74 |
| | | Cut off | 813; 6,681; 12,337 | | |
| | | Cut off | 867; 6,398; 4,686 | | |
| B, **void:** we cut 3.5 s late | `556c7e38` | Killed | 1,037; 3,942; 3,568 | 5 | 2.50 |
| | | Cut off | 916; 5,034 in 5 s; 2,322 | | |
| C, **void:** hosts took 32% and 20% | `06ad4912` | Behind from the first second | | 144,465 | 4.25 |
| C with those two replaced, **void:** 11% | The same | [Cut off, killed, frozen, stuttering](earlier-benchmarks.md#on-separate-machines-before-050) | | 9, and 4 of unaided clients | 2.76 |

None of these broke a promise. The machines differ by more than the builds, so the table credits neither [batching](batching.md) nor [more event loops](congestion-collapse.md).

### A cut had a cause of its own

Loads that were due in a cut's first two seconds had a p99 of 5.3 to 5.7 s, which is their timeout. The node that was cut off released its callers once, after 0.4 s. The others were not ready by then,
so a balancer could send callers back, and those were held. It now releases them every 0.4 s for 4 s. Those loads' p99 fell to 1.5 s, and no unaided client failed.

**Wrong guess.** The node's metrics showed no release at all, and we first believed them. They count a request when its work ends, and not when its caller is answered.

### What stops it

A fault costs 0.5 to 1 s, of which a killed JVM takes 0.2 s to close its sockets. That leaves 2,000 to 4,000 commits waiting. Two nodes have about a tenth to spare, so they need 5 to 10 s
to work that off, and a stock append waits in their line four times. In the first 4 s the compiler also takes 7% and cold reads 6%. To drain it within 3 s they would need about a third to spare.

About one stock row delta a minute also gives up, with or without a fault. [Its turns](turns-for-those-who-return.md) changed again after these runs.

### As a user would have it

On rig B the nodes then had TLS, the admin's token, 350 million keys, and managed tables with a window and a retention of a minute. They needed 35 s to catch up from their start, and then carried the peak for 150 s.
The p99 before the kill was 2,384 ms, and the run took 3.38 ms a commit. After the kill they landed about 2,600 a second, with handshakes timing out, and 9,123 operations gave up. That build had two event loops.

**Its check reported 7,278 broken promises, of two kinds that we traced to the generator.** It took the window's placeholder for a fork on 46 tables, and it found no cause for 7,232 refusals, whose examples were all stock expiries, which a window forbids.
Its stand-in also failed on the placeholder's tag, which made about 2,300 of those give-ups. It reported no lost or doubled file. With the generator mended, a run at 0.015 of the peak broke none. We did not repeat the whole run.
