# Runs that the manual used to carry

The manual had grown to about 70,000 words, and its concept pages mixed rules with runs of many ages. A reader could not tell which
figure described today's code. So each current figure now stands once, in [the benchmarks](../docs/reference/benchmarks.md), and the pages give rules.
Deleting the other runs would have lost their methods and their worse results, so they are kept here as they stood at `affb29f0`.

## Hot tables

### Default settings

```sh
./waybill bench workloads/hot-defaults.json --defaults --processes 1
```

Forty stock writers with Spark's and Flink's summaries offered 61 commits a second to a table with no setting, and all landed at their first request
but for three compactions that another had overtaken. Blobs took 25 ms, with a p99 of 150 ms. The appends' p99 was 567 ms on 12 cores
that one other such run shared, and 572 ms on 20 with a load average of 120. Both ran the table code of `e16b8a83`.

### How the rest was measured

Three nodes, the blob service and one generator process ran on 16 vCPUs of an AMD EPYC machine, at `6cfed16` unless
another commit is named or they are marked † (the table code of `a802b56`). **Other work shared those cores and the disk**, with a load average of 10 to 150,
so latencies are rough. Every run passed the promise check, and all predate release 0.1.0. Figures separated by commas are separate runs.

### Appends

```sh
./waybill bench workloads/hot-native.json --processes 1
```

One run each at `da02261`, on 26 cores that had little other work.

| Workload | Offered/s | Landed/s | Gave up | Commit p50 ms | Append p99 ms, worst group | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `hot-native.json` | 61 | 61 | 0 | 11 | 21 | 50 ms: met |
| `hot-stock.json` | 61 | 61 | 0 | 22 | 37 | 150 ms: met |
| `slow-blobs.json`, both clients | 61 | 61 | 0 | 228 | 392 with ours, 631 with stock | 60/s: met |
| `hot-native-1000.json` | 1,008 | 1,009 | 0 | 9 | 29 | 1,000/s: met |

The stock groups use the generator's light client. Iceberg's own, which took 5% of their commits, had a p99 of 113 ms.

### Strict writers

Forty stock writers on Iceberg's default retries, each with one commit in flight. A lone writer works on a second table
at the same time.

```sh
./waybill bench workloads/hot-strict.json --strict --one-each --processes 1   # and with --real-stock
```

| Client | Gave up | Fewest and most commits of a writer | Commits/s | One writer alone |
| --- | --- | --- | --- | --- |
| Light, at `da02261` | 0 | 76-77 | 61 | 38 |
| Iceberg's own | 0 | 22-23 | 18 | 12 |

The targets, 70% of the luckiest and 90% of one writer's rate, are met. Forty beat one because their other work overlaps.

Offered 61 a second with no limit in flight (`hot-stock.json --strict`), strict writers landed all of it in one run, at a
p99 of 1.3 s. On busier cores, at `3bf7bf7`, they landed 34 a second and 23% gave up.

With blobs at 25 ms and a p99 of 150, a strict commit waits for storage five times in a row, which allows about 5.1 a second. Forty writers that
only append landed 4.7 a second with one commit in flight each, 7 or 8 apiece. Offered 61 a second, their table took 5.1, of which 0.7 were the two
unaided clients'. Those are single runs of `hot-stock.json --strict` with appends only, for 70 s on twelve cores, at `31716bea` or just before it.

Turns have three limits, past which writers give up:

- A load waits 20 s at most, resends included, and then its commit loses again. With blobs at 25 ms a turn took 220 ms, and the line of 40 was
  9 s long. That run, recorded in `01b143c`, was of a trial build.
- Strict transactions across busy tables starve at a few a second: at 2.4 a second over 6 such tables most gave up, and at
  0.5 all landed. That was recorded in `6bfaf53`, which had no loans. Let them be rebased (endpoints.md).
- A stock statement that minds new rows, as a serializable one does, reads a manifest list for each commit since its start, and does so inside its turn.
  It gets no turn if that takes over 5 s, which is about 60 commits with slow storage, or over 1 s if it does not keep up with its table.

### Strict statements beside appends

Four tables take 8 to 15 commits a second each, with a stock overwrite every 2 to 4 s and stock row deltas. Blobs take 32 ms, with a p99 of 160 ms.

```sh
./waybill bench workloads/strict-beside-appends.json --processes 1   # and with --real-stock
```

| Runs | Gave up | Append p99, s |
| --- | --- | --- |
| Light client, on eight idle cores, just before `31716bea` | 0, 0, 0 | 4.3, 3.7, 3.4 |
| Iceberg's own, likewise | 0, 0, 0 | 3.3, 3.0, 2.3 |
| At `3d308759`, for 150 s and timed from 40 s, beside the next on twelve cores | 0 | 1.4 |
| At `3d308759`, with seed 3 | 1 | 3.7 |

Appends wait while a statement validates, and several long turns in a row can outlast the 10 s of history that this workload keeps.
About a fifth of the overwrites land, and an append reaches the partition of nearly all others first.
To spare the appends, run such statements through Waybill's client, or set `over-appends`.

### Compactions and overwrites amid appends

Sixty appends a second, with stock compactions and overwrites on default retries. Every attempt at a compaction takes 2 s.
An overwrite is invalid if an append reaches its partition first.

```sh
./waybill bench workloads/hot-rewrites.json --rewrite-ms 2000 --processes 1   # and with --real-stock
```

| | Compactions: landed / invalid / gave up | Overwrites: the same | Slowest overwrite | Append p99, worst group |
| --- | --- | --- | --- | --- |
| Light client, at `da02261` | 13 / 1 / 0 | 28 / 10 / 0 | 334 ms | 327 ms |
| Iceberg's own | 13 / 1 / 0 | 27 / 11 / 0 | 627 ms | 504 ms |
| `--strict`, all appends native, half the compactions | 2 / 1 / 0, 1 / 1 / **1**† | 14 / 24 / 0, 12 / 26 / 0† | 290, 499† ms | 1.9, 1.6† s |

A rebased compaction lands at its first attempt. A strict one needs the table to itself for its 2 s, and three to five
attempts, so default retries are not always enough.

### A slow MERGE amid appends

Spark runs one serializable MERGE through Waybill's client, beside 60 appends a second to another partition. Blobs take 25 ms, with a p99 of 150 ms.
One run, of the code that landed as `79a289fa`, on 32 cores that other work kept at a load average of 60 to 210.

```sh
./waybill test BusyMergesTest -Dmerges=1 -Dmerges.rows=30000000 -Dmerges.slow-blobs=true
```

| MERGE | Took | Appends meanwhile | Commit requests | Append p50 and p99, ms | The same alone |
| --- | --- | --- | --- | --- | --- |
| Copy-on-write, format 2 | 170 s | 10,169 | 1 | 79, 159 | 75, 140 |
| Merge-on-read, format 3 | 132 s | 7,868 | 1 | 95, 208 | 101, 445 |

### Long histories

```sh
./waybill bench workloads/long-history.json --processes 1
```

Our client's appends, with each worker's first load of each table included:

| Snapshots | p50 ms | p99 ms | First load and append after every node restarted: median and worst of 24 |
| --- | --- | --- | --- |
| 10 | 7.2, 23, 17 | 21, 232, 74 | 10.6 and 24 ms |
| 100,000 | 7.5, 24, 17 | 20, 253, 65 | 10.2 and 30 ms |

The p99 ratios are 0.94, 1.09 and 0.87, against a target of 1.2. The last column was timed over plain HTTP, with the
requests that the client sends. The first standard load of a cold table still reads all of its history: 0.6 s for 100,000
snapshots, measured at `3bf7bf7`.

### Endurance

Sixty commits a second from both clients, 3% of them compactions, with expiry on.

```sh
./waybill bench workloads/hot-endurance.json --processes 1 --table-property waybill.expire.enabled=true \
  --table-property history.expire.max-snapshot-age-ms=15000 --table-property history.expire.min-snapshots-to-keep=100
```

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| At `3bf7bf7`: commit p50 and p99, ms | 18, 108 | 27, 155 | 16, 96 | 16, 96 | 18, 102 | 23, 114 |
| Manifests, most | 34 | 32 | 34 | 33 | 33 | 33 |
| Live heap of the largest node, MB | 43 | 40 | 43 | 43 | 42 | 41 |
| †, cut to 20 minutes: p50 and p99, ms | 16, 102 | 17, 104 | 18, 108 | 12, 87 | | |
| Manifests, most | 34 | 33 | 34 | 34 | | |
| Live heap of the largest node, MB | 60 | 60 | 59 | 62 | | |

Latencies are medians over steps of 4 or 5 s, and the heap is from `jcmd GC.class_histogram`. Nobody gave up. Each standard load
or commit of a new version writes a metadata file, here of about 200 KB. The catalog deletes those
only if asked to, and after six hours, so allow some 20 GB of disk. In these runs a script deleted the old ones.

## The window

### What it costs

```sh
./waybill test -pl harness -am -Dtest=WindowBenchmark -Dsnapshots=5000000 -Ddeaths=0
```

One client commits in turns to two managed tables with a window of 200. One has 5 million snapshots, of which 60 expire each second, and the
other some thousands. Three nodes and fast blobs had 32 AMD EPYC cores to themselves, on a shared host. Each client ran for 30 s in each run.

| Load and commit, long table / new table, in ms | Run | Samples | p50 | p99 | Slowest | Nodes' CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Stock append | 1 | 200 | 84 / 82 | 293 / 283 | 298 / 345 | 71 / 71 |
| | 2 | 150 | 88 / 78 | 305 / 385 | 307 / 446 | 120 / 101 |
| | 3 | 200 | 73 / 76 | 346 / 317 | 351 / 459 | 69 / 68 |
| Waybill's append | 1 | 1,550 | 9.1 / 8.7 | **28 / 21** | 49 / 36 | 14.5 / 13.2 |
| | 2 | 1,350 | 11 / 10 | 24 / 25 | 32 / 36 | 16.6 / 14.6 |
| | 3 | 2,650 | 5.1 / 5.1 | 16 / 14 | 29 / 21 | 7.6 / 7.3 |
| Waybill's row delta | 1 | 350 | 39 / 35 | 87 / 90 | 727 / 671 | 35 / 36 |
| | 2 | 500 | 24 / 21 | **289 / 204** | 773 / 632 | **34 / 20** |
| | 3 | 850 | 15 / 15 | 274 / 255 | 392 / 337 | 11 / 12 |

Over the three runs, each client's median ratio is at most 1.10, for p99 and for CPU. Ratios above 1.2 are in bold.

- An expiry holds its table for 250 snapshots at a time. That took 7 to 14 ms of CPU, from 20,000 snapshots to a million.
- With its load, Waybill's Java client finds an old snapshot in 3 ms, walks through 10,000 ancestors in 270 ms, and serializes the table in 5 ms.
- With `-Ddeaths=4` on a loaded machine, the first stock commit after the owner's death took 117 / 94 ms and 115 / 68 of CPU.
  The first after its return took 111 / 124 and 85 / 103.

## Events

### Cost and delay

An append's event takes 38 bytes of log and 40 of each node's disk, which is 16 GB at a sustained 4,000 commits a second. Its CPU in the store is within the noise of a commit's 40 µs.
A node reads old events at about 1.3 million a second before it parses them, so a search of a whole day at that rate takes minutes.

    ./waybill test -pl ledger -am -Dtest=FeedBenchmark -Dcommands=160000

Delays are from a commit's acknowledgment until a Java follower has its event. Three secured nodes, the blob service, the load and the followers shared 12 vCPUs. Each row is one run.

| Appends a second | Followers of everything: p50, p99 | Followers of one table: p50, p99 |
| --- | --- | --- |
| 19 | 3 of them: 10 ms, 25 ms | 300 of them: 10 ms, 25 ms |
| 2,000 | 3: 6 ms, 53 ms | 30: 16 ms, 57 ms |
| Rising from 2,000 to 4,000, which is more than those cores carry | 3: 26 ms, 293 ms | 300: 29 ms, 566 ms |

The target of 100 ms at the peak has not been measured on machines that carry the peak. To measure it, run this beside `./waybill bench --uri`:

    ./waybill test -pl harness -am -Dtest=DeliveryBenchmark -Duri=URI,... -Dtoken=TOKEN -Dfiltered=30

## Promises

### Results

With JDK 25. Each `./waybill faults` at `4a45205` had an 8-core AMD EPYC virtual machine. The other checks shared a busy 32-core one.

| Check | Commit | Faults | Acknowledged changes | Broken promises |
| --- | --- | --- | --- | --- |
| `./waybill faults --faults 58` with `--seed 11 --cramped --nodes 5` | `9de9a95` | 58 | 24,066 | 0 |
| With `--seed 1`; `--seed 23`; `--seed 8 --cramped` | `4a45205` | 174 | 73,022 | 0 |
| A black-box checker at 393 requests a second. Nodes are killed, frozen, wiped, given an old disk, and all killed at once. | `4a45205` | 11 | 21,469 | 0 |

A model wrote the checker from the requirements and this manual. It is not in the repository; the
[journal](outside-check-of-reruns.md) has its method. The simulation has its own results.

#### At the peak, checked from outside

These runs predate release 0.1.0, and have not been repeated.

A separate checker, written by a model from the requirements and this manual alone, recorded the commits and loads of
`workloads/peak.json` for 150 s a run, with no earlier keys, and read all 30,000 tables' manifests. Its own clients and PyIceberg
added transactions, row deltas and bad requests. The three nodes, the blob service, five load generators and the checker each had
an 8-core AMD EPYC virtual machine. It is not in the repository; the
[journal](outside-check.md#a-third-checker-with-transactions-and-merged-deletes) has its method, counts and limits.

| Faults | Machines | Commit | Acknowledged commits | A second, of 4,000 offered | Broken promises |
| --- | --- | --- | --- | --- | --- |
| The leader is frozen, cut off, unheard, killed and loses power. A follower is deaf and frozen. | Slow | `da02261` | 620,075 | 3,258 | 0 |
| | Fast | `10d1ad8` | 685,396 | 3,994 | 0 |
| The leader is deaf. A follower is cut off, unheard and killed. All lose power. | Slow | `da02261` | 581,548 | 3,044 | 0 |
| | Fast | `07be276` | 703,713 | 3,971 | 0 |
| The leader is wiped, and cut off while it copies a checkpoint. A follower loses power. One node is cut off, another frozen and the third wiped. | Slow | `da02261` | 319,738 | 1,358 | 0 |
| | Fast | `07be276` | 694,032 | 3,862 | 0 |

One more slow run of the last plan lost part of its record, which left 23 snapshots with no recorded request. Nothing else
failed in it. The slow machines took 1.7 to 2 times as long over the checker's own work, and recording saturated their load
generators, so those rates are lower bounds. On them, `10d1ad8` did 2,367 a second in the first plan.

| | Fast | Slow |
| --- | --- | --- |
| Longest time with no acknowledgment, with one node out | 0.8 s | 0.9 s |
| The same for one hot table | 1.3 s | 5.5 s |
| Commits that gave up in the first plan | 0 | 42,273 |
| After all lose power: no commits for; back at 4,000 a second after | 9 s; 15 s | 16 s; 37 s |
| A wiped node serves again, at the peak, after | 36 s | 115 to 120 s |

At those commits every election cancelled a checkpoint copy. On the slow machines the next faults therefore came before the wiped node was back:
commits stopped for 26 s, and stayed under 900 a second for the run's last 38 s.

#### Failover

`./waybill faults failover --rate R` sends appends to 12 tables through the nodes that stay up. A gap is the longest
that any table goes without an acknowledgment. Three nodes, the blob service and the load shared 8 cores.
The figures were recorded in `913631b`, before release 0.1.0.

| Longest gap at 720 appends/s | Median of 5 trials, ms | Range |
| --- | --- | --- |
| Leader killed | 307 | 190-501 |
| Leader frozen | 554 | 500-988 |
| Leader cut off | 512 | 495-532 |
| Another owner killed | 66 | 43-229 |
| Another owner frozen | 514 | 452-521 |
| Another owner cut off | 35 | 29-53 |

With 3,000 commits in flight when the leader died, the last was acknowledged after 1.2 s (1.0-1.5 s). In all these trials
the other nodes answered no request with an error, and 60 s without a fault had no election.

The aim is no gap over 1 s. A node that loses only its link to the leader keeps its tables for about 2 s, by design and
not measured, since moving them sooner makes busy nodes trade tables. A machine that is starved of CPU can miss it: see replication.md.

## Replication

### Figures

The ledger alone: three processes and one disk, on a 32-vCPU AMD EPYC machine whose other cores were busy. Commands have
the rows of an append, 1.4 KB in all. Keys at scale repeats this with a day's keys, and
promises.md has the failover of whole nodes. With JDK 25 as `java` and in `JAVA_HOME`:

    mvn -pl ledger -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -Xmx1g -cp ledger/target/classes:ledger/target/test-classes:$(cat ledger/target/classpath) \
      io.waybill.ledger.raft.LogBenchmark "$(mktemp -d)" 21500 none:5800:12 none:5800:25 none:0:25 stale:0:6

A step is `FAULT:RATE:SECONDS`, and the first warms the JVMs up. The peak's 4,000 commits make 5,800 commands a second,
since metadata files are recorded too. Each command comes with two reads. The figures were recorded in `913631b`, where a
commit waited for a majority only. Only the last two rows were measured with rounds compressed.

| Measure | Runs | Result |
| --- | --- | --- |
| A follower's command at 5,800/s on 8 cores: p50; p99 | 4 | 3.8-4.0 ms; 7-18 ms |
| A read beside it: p50; p99 | 4 | 1.3 ms; 2.5-2.8 ms |
| Cores for that, with the benchmark's own: leader; follower | 3 | 0.9; 0.7 |
| Most commands a second, stored, on 16 cores | 1 | 66,000 |
| The same through the log alone | 1 | 248,000 |

To see what a starved machine does, all three ran on two cores beside busy loops.

| Busy loops | Commands/s | Command p50 | Elections with no fault | Gap after the leader is frozen, cut off or killed |
| --- | --- | --- | --- | --- |
| 16 | 600 | 50-100 ms | 0 in 100 s | 0.5-0.8 s in seven trials, and 1.3 s in one that took three elections |
| 40 | 1,500, more than they could carry | 5-10 s | 7 in 60 s | Not measured |

## Keys at scale

All figures are from 32-vCPU AMD EPYC virtual machines with one disk. Those for commit latency had a machine to themselves,
and the others ran beside heavy load, so their times are rough. The records are real ones, loaded offline by `KeyLoader`.
In the store's and the ledger's runs their outcomes are 37 random bytes, the worst case for compression.

The measured figures predate release 0.1.0, and so the filters. The whole system's latency was measured at `4aa207d` with paced writes added. The ledger's was
recorded in `da02261`, and the rest in `913631b`.

### One store

    ./waybill test -pl ledger -am -Dtest='StoreBenchmark#aDayOfKeys' -Dkeys=350000000    # needs 22 GB of disk

| At 350 million keys | |
| --- | --- |
| Disk | 20.7 GB, 59 bytes a key |
| Memory for keys, after lookups and commits | 114 MB |
| Opening the store | 0.09 s |
| Lookup of a fresh key, p50 / p99 | 1.0 / 1.5 µs |
| Lookup of a day-old key, mostly from disk | 114 / 747 µs |
| Checkpoint | 0.13 s |
| Hash of the replica, in the background | 185 s |

### Commit latency

The aim is a p99 within 10% of an empty store's. The ledger alone meets it. The whole system meets it for all commits taken
together, and **misses it** for our client's appends. Each cell has three alternating runs.

| p99, ms | Empty store | With 350 million keys | Medians |
| --- | --- | --- | --- |
| Ledger: a command on the slower follower | 7.9, 8.3, 7.6 | 8.2, 7.8, 8.4 | 3% more |
| Ledger: a read there | 3.2, 3.2, 3.2 | 3.2, 3.1, 3.5 | The same |
| Whole system: all commits | 82, 85, 95 | 82, 92, 103 | 9% more |
| Whole system: our client's streaming appends to ordinary tables | 32, 35, 44 | 33, 42, 70 | 20% more |

The host withheld CPU during the whole system's second and third pairs, and runs of one kind differ by more than the medians
do. These runs are too short to drop a file of expired keys, which the step `age` below does. [The journal](background-writes.md) has more runs.

- **The ledger** is three processes on 8 cores. Add `@cli/src/main/resources/io/waybill/cli/jvm.options` and
  `-Dkeys=350000000 -Duntil=$(date +%s000)` to the `java` command in the section above, and use the
  steps `none:5800:8 none:5800:30`. A follower's p50 is 4.1 to 4.6 ms with the keys, and 4.2 to 4.4 without.
- **The whole system** is `./waybill bench FILE --scale 0.5`, where the file is `peak.json` with no fault, `duration_s` 55,
  `warmup_s` 15 and `existing_keys` 0 or 700 million, which the scale halves.

### Faults

These are further steps for the ledger alone, with the keys, on 8 cores; the rebuild and the long `age` run shared 16 with
other work. The nodes share the records as hard links, but a rebuild needs another 21 GB.

| Step | Measure | Result |
| --- | --- | --- |
| `age:5800:40` | Command p99 while keys expire 600 times as fast as usual | 12 ms |
| `KILL:4000:4` | Longest gap after the leader is killed, 3 trials | 91-151 ms |
| | From its new process until it serves | 2.5-3.5 s |
| `STOP:4000:3`, `cut:4000:3` | The gap after it is frozen or cut off, 6 trials | 497-523 ms |
| `deaf:4000:3` | The gap when it can send but hears nothing, 3 trials | 449-459 ms |
| `rebuild:4000:140` | An emptied node, until it serves | 64 s |
| | The other nodes' command p99 over that step | 90 ms, with no failure |

The rebuild's copy ran at 320 MB a second over loopback, and a network will be slower. Until the node has caught up, a
cluster of three cannot lose another node.

### The end of the 24 hours

In the step `age`, every clock runs 600 times too fast, and keys are sent again within five minutes either side of the
end of their 24 hours. Once the last has expired, that one is sent. Over 200 s, or 33 hours of ledger time, 14,004 were
replayed with their recorded outcome and 25,989 were refused. None got the wrong one of those answers, and none was
applied again. The keys' files shrank from 19,785 MiB to 41 MiB, and the command p99 was 17 ms.

### Disk use levels off

This run applies every key and a note as a command, for 72 hours of ledger time.

    ./waybill test -pl ledger -am -Dtest='StoreBenchmark#levelsOff' -Dkeys=15000000

| At 15 million keys and notes a day | |
| --- | --- |
| Keys on disk after the first day | 25 to 28 hours' worth, 62 bytes each |
| Notes on disk after the first day | 25 to 31 hours' worth, 43 bytes each (17-byte key, 16-byte value) |
| Lookup of an absent note, p50 / p99 | 22 / 80 µs |

A file holds about a million records. That is 1.6 hours in this run, and 4 minutes at 4,000 commits a second. The restart
guards write a note for each data file that a commit adds, so notes come on top of the keys' 21 GB.

## The census

With a million files, commits waited 1.5 s for a census, on three nodes with 768 MB heaps on one busy 32-core machine.
