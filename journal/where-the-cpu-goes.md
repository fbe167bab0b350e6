# Where a commit's CPU goes

**Problem.** A commit and its load were to take half of 6335daf's CPU. At 0.4 of the peak, `b49b1ba` took more: 6.95 to 7.81 ms against
6.64 to 7.10. We expected the guards and the deciding of commits to be the cause. **They are not, and work on them cannot reach the target.**
All of `Catalog.handle` is a fifth of the nodes' CPU at 0.2 of the peak, and 30% at the peak. We did not profile 6335daf again, so the difference between the two is still unexplained.

The largest gain came later, from [waking threads less often](batching.md).

## The profile

Three nodes under `./waybill bench`, at 0.2 of the brief's peak with slow blobs, no keys and no faults, on 12 quiet cores. async-profiler
ran in the timed part, once for each build. The later build also has other changes to storage and replies, and neither has the
[JVM's new options](cold-start.md).

| | About `0636fe7` | `def3ecd` |
| --- | --- | --- |
| A commit and its load, ms, with the profiler on | 7.71 | 7.32 |
| The compiler, % | 28 | 13 |
| Of the rest: `Catalog.handle` | 27.7 | 23.9 |
| The kernel's switching and waking of threads, by its three dearest frames | 14 | 18 |
| The JVM's stub for calls through an interface | 5 | 5 |
| The collector | 2 | 1 |

The compiler's share depends on when the profile begins, so that row compares nothing. It does show that a run of a minute or two
largely measures warming up. In the later profile, with the compiler, virtual threads take 35%, the log's threads and the links between nodes 30%,
the HTTP server's loops 9% and storage's 7%. At this rate hardly any two messages share a wake-up, so those shares are smaller at the peak.

At the whole peak on three 8-core machines, in one run of `a6618de` whose hosts withheld 12 to 43% of the CPU, a commit and its load took 2.85 ms.
The compiler had under 1% and `Catalog.handle` 30%, of which building versions was 12 and preparing them 7. By the nearest frame of ours, the S3 client had 11%,
the store 11%, the HTTP server 7%, manifests 6% and tables' state 5%. Event loops and the scheduler of virtual threads had 22% outside any frame of ours.
Reads of RocksDB were 3.3%, mostly the two look-ups of a new snapshot's id. A filter on the heap for those is the largest single gain left in deciding.
`Standby` was not in that profile at all.

## Each change

A run varies by more than these gain together, so each is given by its share of the profile, without the compiler.

| Change | % before and after |
| --- | --- |
| A timer that is no longer needed is completed, since cancelling it builds a stack trace. Long timers share a tick, and a commit sleeps once, until its verdict, and not also until its files are checked | 1.65, 0.13 |
| An appended file's partition is copied from a template, since a new one prints an Avro schema. Hex is checked without a pattern | 1.86, 0.60 |
| A partition spec is printed once for a definition, and not for each manifest | 0.86, 0.37 |
| A body's texts are checked in loops, not in streams | 0.37, 0.07 |
| The same for its fingerprint | 0.48, 0.38 |
| An Avro record's field names are looked up once for a schema | 0.30, 0.04 |
| A few refs are copied, and not merged with their changes for each reply | 0.31, 0.09 |
| An attempt sorts its lanes once | 0.24, 0.01 and some in its constructor |
| The pattern for old Java libraries is compiled once | 0.21, 0.05 |
| A head is parsed without streams | 0.21, 0.05 |
| A step checks its uploads without building a future | 0.19, 0.06 |

That is about 5% in all. What is left is flat: nothing in `tables` or `catalog` but the parsing of bodies has 0.4% of its own.

On one thread, over a ledger and files in memory, with statistics for 30 columns. The builds ran in turn, three times each, on a busy machine.

| | `b49b1ba` | `def3ecd` |
| --- | --- | --- |
| An append of one file, µs of CPU | 187; 183; 169 | 185; 146; 131 |
| Its garbage, KB | 337 | 257 |
| An append of 1,000 files, ms of CPU | 67; 72; 71 | 49; 61; 47 |
| Its garbage, MB | 98 | 46 |

The large append was the worst gap among the sizes that we tried, since a standard commit of the same files takes 10 to 13 ms. It is still four
times that. Half of it is reading JSON into a tree, hashing that, and handing it to Iceberg's parser. A reader of our own could save most of this,
and was not built. A transaction takes 0.27 ms a table with 10 tables and 0.15 with 1,000. An append to 5,000 columns takes 0.8 ms, and 8 if the table is cold.

`EndpointBenchmark` at `2a82eed`, with three rounds on 12 quiet cores, shows nothing that grows faster than its input:

| ms | Small | Middle | Large |
| --- | --- | --- | --- |
| Append of 1; 1,000; 10,000 files | 12 | 115 | 532 |
| Standard commit of the same | 17 | 76 | 351 |
| Transaction on 2; 10; 100 tables | 15 | 26 | 114 |
| Load of 30; 5,000 columns | 2 | | 4 |
| Listing of 1,000; 30,000; 300,000 tables | 4 | 21 | 373 |
| Register of 10; 10,000 snapshots | 89 | | 1,286 |

## A table that is not cached

On one thread a cold append takes 270 µs against 134, and a cold load 171 against 14. Of the two, parsing the definition is 10%, compressing it 6%,
reading and compressing the history 8%, and the parent's list 9%. None of that can be left out, so we moved it: `Standby` is
[40147dd's](set-aside/taking-over.md), and reads a table on its next owner beforehand. It now goes by the members and not by who is live, so that a
death starts no reading, and a node that returns reads its own tables first. It doubles the tables in a node's cache, and reads each once.

At 0.6 of the peak on a 32-core machine, `2a82eed` with and without it in turn, with the leader killed. The host withheld much CPU in the runs marked *.

| | Without | With |
| --- | --- | --- |
| Append p99 before the kill, ms | 20,038*; 763*; 581 | 2,499*; 713; 2,265 |
| Through the kill | 18,235*; 1,471*; 1,134 | 1,943*; 911; 1,420 |
| Gave up | 23*; 0*; 0 | 1*; 0; 0 |
| A commit and its load, ms of CPU | 7.13*; 4.66*; 4.76 | 4.51*; 4.56; 4.58 |

**This shows no gain.** Three of the six runs had not worked off their cold start by the kill, two of them with the standby, and we did not find out whether
it had a part in that. On one machine the survivors also get the dead node's cores. It stays for the earlier measurement on separate machines, which
should be repeated.

## Left alone

- **Looking for a new snapshot's id among the missing parents** is 1.0%, and 1.5% at the peak, because that read of an absent row reaches RocksDB. Skipping it for
  ids that the catalog drew would weaken a check. Skipping it for tables that have never expired anything would help only benchmarks.
- **Sharing parsed schemas between tables.** The benchmark's tables all have the same columns, and real ones do not.
- **`Invariant.check`** boxes its values, and is nowhere near the top of either profile.

## Wrong guesses

- That `FormerName`, `Parents`, `Repeats` and `Census` still took 17%, as at 6335daf. That was RocksDB, and the store's filters have removed most of it.
- That the collector still took 12%. At this rate it takes 1 to 2.
- That a cluster could be profiled on shared cores. At a load average over 200 it collapsed, and showed only its queues.

## Beside the reference server

One run each on a 32-core machine, at `2e6559b6` with [the line at the receiving node](admission-at-entry.md): 4,232 commits a second with stock clients, 9,598 with ours, and 1,875 for the
reference server. That is 2.3 and 5.1 times, against targets of 3 and 10. Unity and Nessie were not run.

**The machine stops both.** It was 70 to 82% busy, and the generator, the blob service and the nodes each took three to five cores a process. At that cost the targets need
about 32 and 48 cores. We made no change for this, and did not find what leaves a fifth of the machine idle.

At the peak, ZGC took 3.96 ms for a commit and its load where G1 took 3.83, in one run each on builds three commits apart. Both fell behind from their first second, after a rehearsal of 20 s.
