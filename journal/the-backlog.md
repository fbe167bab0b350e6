# The backlog after a fault

## Questions for separate machines

Three nodes of eight cores do not fit on one machine beside the storage and the load of the peak, and nodes of one core have no idle core to waste. So these need thirteen machines:
three nodes, four for the blob service and six for the load.

1. Where does the time go at the peak with two survivors, and after all nodes lose power, now that the bugs of 0.6.0 are fixed?
2. Which bound holds the line on a node that refuses beside idle cores?
3. After each large change: does anybody give up when a node is killed, frozen, cut off or restarted, and when is the backlog gone?

**The answers, in short.** Two survivors now carry the peak, and a killed, frozen or cut-off leader's backlog is gone in 15 to 25 s, before that node returns. **The limits on latency are missed:** the p99 is 6 to 10 s for the first 8 to 18 s.
**So is the whole target with `--defaults`,** where 892 operations gave up. After a power cut the backlog now goes, but the offered rate takes 26 s, for an aim of 20.

## The method

The nodes had TLS, authentication, the audit log, an archive and default settings, and no trained cache. The workload was `peak-steady-slow-blobs.json`, which has no keys, with faults of 30 s. The machines are virtual, on shared AMD EPYC hosts,
and their network's tunnels take about 1.5 cores of each. From the fourth run on we started two or three spare machines, and gave the nodes the three whose hosts took least in a short test. The generator's own rule voids a run.

**The generator changed too.** From the fourth run on, its stand-ins [share their connections](connections-in-a-backlog.md), which spares the nodes handshakes. So we ran 0.6.0 again under the new generator, on the machines of the last runs and just before them.
That run is void, but it fails as the old ones did. The stand-ins pass no real HAProxy. Only the unaided clients do, from the third run on.

## Every run

Each row is one run. A backlog is the most operations in flight, where about 1,900 are usual. No run that was checked broke a promise.

| Nodes | Faults | Backlog | Gave up | |
| --- | --- | --- | --- | --- |
| `692e1097` | Kill | 80,400, the generator's limit. 29,000 were left 70 s after the return | 35,868 | |
| `692e1097` | Power cut | At that limit until the load ended | 258,368 | The offered rate after about 60 s. One node's host took a third of it before the cut |
| `b4f34bd5` | Freeze | 116,000, and 72,000 at the end | 54,319 | **Void** |
| `325a342c` | Kill | 7,400, gone in 15 s | 0 | **Not checked:** the check's reads failed. We infer that 14 worker processes passed the blob service's limit of connections |
| The same, with [trial switches](idle-cores.md#tried-and-not-kept) | A kill of 125 s | 10,600, gone in 30 s. Then a host took half of one blob machine, and it rose to 96,000 | 38,500 | This led to [the pace at storage's gate](refusing-once.md#what-changed) |
| `e82d5283` | Freeze, cut, and all restarted in turn | 14,000; 5,000; 17,000 | 4 | **Void and not checked:** a worker process ran its machine out of memory, and the cut came late |
| `e82d5283` | Power cut | 185,000, and 67,000 at the end | 179,454 | **Void** |
| 0.6.0 | Kill | 114,000. 45,000 were left 60 s after the return | 45,018 | **Void:** hosts took 17% and 12% of the survivors |
| **`66488a85`** | Kill, then freeze | 9,600, gone in 20 s; 17,800, gone in 25 s | **0** | |
| **`66488a85`** | Cut from the other nodes, then all restarted in turn | 7,700, gone in 15 s; 2,500, 3,600 and 14,800 | **3,** and 5 of unaided clients | The three were stock deletes, with the error of one whose base has expired. The five were timeouts |
| **`66488a85`** | Power cut | 151,000, gone 80 s after the start | **40,258** | The first commit after 7 s, and the offered rate after 26 |
| **`66488a85`** | Kill, with `--defaults` | 23,000. 9,700 were left 50 s after the return | **892,** and 35 of unaided clients | A host took 15% of one blob machine |

The generator's limit in flight was 196,608 in the last five, and was not reached.

## Where the time goes

This is the run with the kill on `66488a85`, beside the first row's. [The limit](where-the-time-goes.md#the-method) is storage's delay and the log's round trips. Each cell is the typical commit, and then the slowest 1%.

| A commit's stage at its owner, ms | The limit | Calm | Two survivors | Two survivors before | Waiting for |
| --- | --- | --- | --- | --- | --- |
| Queue | 0 | 1; 87 | 4; 335 | 38; 799 | Admission, a turn or a lock |
| Fetch | 0 for our client | 2; 148 | 2; 238 | 2; 242 | Storage |
| Decide | | 1; 3 | 1; 17 | 1; 19 | A core |
| Upload | 47; 202 | 65; 187 | 73; 241 | 76; 241 | Storage |
| Log | 31; 89 | 72; 131 | 110; 355 | 123; 353 | A round, then a mark |
| Reply | 0 | 1; 167 | 1; 338 | 1; 250 | Storage |
| **Our client's append, at the node** | **85; 245** | **135; 310** | **219; 861** | 315; 1,395 | |

| Node | Append: half, 90%, 99% done, ms | Cores: Waybill | Tunnels and kernel | Taken by the host | Idle | Disk busy | Refusals a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| n0, calm | 137; 224; 326 | 3.02 | 1.50 | 0.62 | 2.76 | 44% | 0 |
| n1, calm | 139; 227; 379 | 2.98 | 1.46 | 1.01 | 2.45 | 65% | 0 |
| n2, calm, the leader | 128; 213; 249 | 2.74 | 1.69 | 0.06 | 3.40 | 32% | 0 |
| n0, 6 to 30 s after the kill | 221; 446; 832 | 4.21 | 1.71 | 0.06 | 1.96 | 37% | 1 |
| n1, the same | 216; 443; 895 | 4.36 | 1.72 | 0.20 | 1.68 | 52% | 78 |
| Each survivor before, about | 315; 550; 1,300 | 4.6 | 1.9 | 0.19 | 1.3 | 53% | 4,250 |

A calm append takes 1.6 times the limit, as before, and a survivor's 2.6. The last node was last because its host took a core. A calm commit costs 2.2 ms of CPU, where it cost 2.3, against a floor of about 0.7.
**So commits did not get much cheaper. The survivors stopped refusing,** and spend less on 4,300 commits a second than they had on 2,900.

## What each change gained

No change ran alone at full size. These are from smaller nodes, and each page has the worse runs.

| Change | By itself |
| --- | --- |
| [Refusing an operation once](refusing-once.md) | Half the refusals and backlog in two pairs, and worse in a third |
| [Each loop gives back its own room](idle-cores.md) | 5 to 7% more commits on a full node, and 24 to 61% more loads |
| [Weights follow spare cores](spare-cores.md) | A fifth to a thirty-fifth as many gave up, on unequal nodes and a noisy host |
| [Fewer closes and probes](connections-in-a-backlog.md) | Under half of the probes, and no gain in commits that we could show |
| [Less work on threads](two-survivors.md) | About 3% of a node |
| [A quicker start](power-cut.md) | Twice the commits in a node's first 20 s |

## On one machine

Three nodes, the generator and the blob service shared 32 AMD EPYC cores. The load was the peak with slow blobs, cut to 130 s and without keys, and the leader was killed at second 55 for 30 s. The builds ran in turn, each with its own generator. No run broke a promise.

| Build | Seconds waited for the host | Gave up | Commit p99 before the kill; at its worst after, s | CPU for a commit, ms |
| --- | --- | --- | --- | --- |
| 0.6.0. **Void** | 2,845 | 340,859 | Over 1% gave up | 4.38 |
| `9f5032e7` | 755 | 717 | 20.3; over 1% gave up | 2.81 |
| 0.6.0 | 151 | 41 | 9.0; 10.2 | 2.63 |
| `9f5032e7` | 3 | 0 | 0.9; 1.8 | 2.39 |
| 0.6.0 | 5 | 0 | 0.9; 1.7 | 2.48 |
| `9f5032e7` | 3 | 3 | 0.8; 1.8 | 2.41 |

**These show no difference between the builds.** On a quiet host both carry the kill, since the survivors inherit the dead node's cores. On a noisy one both were behind before it.
The three of the last run were stock deletes that failed with `IllegalArgumentException`, with no backlog after the kill. So [long waits](bugs/the-generator-gave-up-an-expiry.md) may not explain every such failure. Their messages were not kept.

## What stands in the way

- **The first seconds.** The kill cost one second without commits, and the survivors then landed 2,900 to 3,800 a second for six more, with all eight carriers waiting for cores. That is 7,700 operations of debt. They then have about 600 a second to spare,
  so it takes 13 s to repay, and whoever was refused waits for up to 10 s. A p99 of 2 s needs either no dip or several times the spare capacity. The dip has not been profiled.
- **A freeze is worse,** since with TLS a balancer takes 4 s to leave a silent node, and its requests then all come at once.
- **A planned stop can dip as a kill does.** Two of the three cost a p99 of 1.6 s at most, and the third 8.7 s. We did not trace why.
- **`--defaults` costs about an eighth more** when calm, at 9.8 cores for 8.7, and that is the survivors' whole margin. They took 5.0 to 5.1 cores with 0.8 to 1.1 idle, and landed 3,800 a second.
  Three operations gave up before the fault. Of the rest, nearly half were on the ten hot tables, and 119 were transactions. One expiry through our client ended in `NoSuchElementException`, which we did not trace.
- **A cold JVM.** From 20 to 35 s after a power cut's start, the nodes had under a core idle and landed 1,500 commits a second, rising to 5,400. Warm, the same three landed up to 7,000. The trained cache gains 2 to 3 s on one node, and is still a step of the operator's.
- **Bursts of twice the capacity** cannot keep 90% on a secured node, [by its own arithmetic](refusing-once.md#the-limit).
- **There are no fewer controllers.** The scheduler has four lines for six, and the carriers have one owner, but the pace and storage's gate for writers are new.
