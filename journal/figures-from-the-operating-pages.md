# Runs that the operating and reference pages used to carry

These left the manual for [the same reason as the others](figures-from-the-manual.md): a reader could not tell which described today's code.
They are kept word for word, with their methods and their worse results. Those from "The archive" on were measured on builds of this release.

## Security

These figures were recorded in `a1f6067`, before release 0.1.0. They leave out the audit log's two shared disk syncs for each change.

TLS for clients and between nodes, tokens and the audit log together cost the nodes 10% to 15% more CPU. Each figure is
the median and range of three alternated runs of `workloads/peak.json`, shortened to 20 or 25 timed seconds, with no
preloaded keys and no fault. CPU is that of all three nodes, for one commit and the one load that goes with it. The p99 is
of appends, in the worst group.

| | CPU, ms | p99 with Waybill's client, ms | p99 with stock clients, ms |
| --- | --- | --- | --- |
| The peak on three machines, open | 2.7 (2.6-2.7) | 359 (244-444) | 832 (548-1,040) |
| The same, secured | 2.9 (2.7-3.2) | 530 (449-1,271) | 1,101 (1,003-never) |
| 0.3 of the peak on 16 cores of one machine, open | 4.0 (4.0-4.4) | 33 (29-39) | 268 (264-269) |
| The same, secured | 4.6 (4.4-4.6) | 47 (35-137) | 274 (267-306) |

The three machines are those of scale.md, and the open peak leaves them little to spare. In one secured
run a node fell behind, and stock writers on the hot tables gave up. No run broke a promise.

Of a secured node's CPU, encryption is 4% to 6%, the audit log 3%, and checking tokens and grants under 1%. The runs used
the admin's token, so they leave out the checks under Locations. Nodes use BoringSSL, which is bundled for
Linux and macOS on x86-64 and ARM64, and for Windows on x86-64.

## Endpoints

A cell gives the request's time / the slowest small load meanwhile, in ms, each the median of five rounds of `EndpointBenchmark`.

The figures before "Under load" were recorded in `1c2c99c`, before release 0.1.0. They are from single runs on
16 vCPUs of an AMD EPYC virtual machine, with each JVM sized for 4. Other
work kept the load average at 25 to 60, and the same cell varied between runs by a factor of two or three, and once six. Read
them for how cost grows.

### Wide tables

| Columns | 30 | 500 | 5,000 |
| --- | --- | --- | --- |
| Create | 9 / 2 | 13 / 2 | 56 / 4 |
| Load | 2 / 1 | 2 / 2 | 4 / 3 |
| Append | 10 / 2 | 10 / 2 | 25 / 9 |
| Standard commit | 12 / 2 | 13 / 2 | 16 / 3 |
| Add a column | 9 / 2 | 15 / 2 | 48 / 8 |
| Add one after 50 others | 8 / 2 | 15 / 2 | 87 / 6 |
| Append after those | 8 / 2 | 8 / 2 | 8 / 2 |

A node parses only the schemas that a commit needs. A standard reply still carries all of them, and every manifest carries
the current one, as Iceberg requires.

### Many files in one commit

| Size | 1 file | 1,000 files | 10,000 files |
| --- | --- | --- | --- |
| Append | 22 / 7 | 133 / 7 | 802 / 20 |
| The same under a new key (422) | 12 / 5 | 69 / 4 | 430 / 24 |
| Standard commit | 25 / 9 | 90 / 6 | 508 / 15 |
| Compaction into one file | 26 / 11 | 19 / 2 | 79 / 6 |

Each new file costs one request to storage, 64 at a time. With 25 ms a request, 10,000 files would therefore take about
4 s, so give such a writer a longer timeout.

### Transactions and histories

| Tables | 2 | 10 | 100 |
| --- | --- | --- | --- |
| A transaction that appends to each | 16 / 6 | 32 / 4 | 128 / 12 |

| Snapshots | 10 | 10,000 |
| --- | --- | --- |
| Register | 8 / 2 | 699 / 55 |
| Expire all but one | 9 / 4 | 168 / 24 |

### Listings

| Tables in the namespace | 1,000 | 30,000 | 300,000 |
| --- | --- | --- | --- |
| All tables in one reply | 4 / 3 | 26 / 6 | 267 / 32 |
| A page of 1,000 | 5 / 4 | 4 / 3 | 4 / 4 |
| The views, of which there are none | 2 / 3 | 11 / 5 | 123 / 9 |

Tables and views share one index of names, so listing either passes over the other. Without `pageToken` the reply is the
whole list; with it, a page holds 10,000 names unless `pageSize` says otherwise.

### Names and views

| Request | ms |
| --- | --- |
| Create a namespace | 3 / 2 |
| Drop a namespace | 4 / 2 |
| Create a table | 10 / 3 |
| Rename a table | 3 / 2 |
| Drop a table | 3 / 2 |
| Undrop a table | 3 / 2 |
| Look up a key | 4 / 2 |

| A view's columns | 30 | 5,000 |
| --- | --- | --- |
| Create | 7 / 2 | 29 / 5 |
| Replace | 6 / 2 | 21 / 4 |
| Load | 2 / 3 | 2 / 2 |

### Under load

`./waybill bench workloads/NAME.json --rehearse 20`, with the last 40 s timed: one run each at `da02261`, on 32 idle cores.
Every offered rate was held, nobody gave up, and no promise broke.

| Workload | Operation | Per second | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| `wide-tables` | Commit to 1,000 to 5,000 columns | 143 | 24 | 205 |
| | Commit to 30 columns | 99 | 20 | 199 |
| | Load of 30 columns | 397 | 2.8 | 48 |
| `transactions`: 2,000 tables | Transaction on 2 to 4 tables | 466 | 37 | 105 |
| | Append | 400 | 13 | 36 |
| `hot-transactions`: 6 busy tables and 200 others | Transaction on 2 to 4 tables | 85 | 41 | 284 |
| | Append to a busy table | 123 | 8 | 14 |

## The S3 client

64 virtual threads and 4 KiB objects, against the blob service on the same 32-core AMD EPYC virtual
machine. CPU is the median of three runs of 100,000 requests, kernel time included. The machine had other work, so rates
varied by more than three times, and the table has the best. It was recorded in `05c0b51`, before release 0.1.0.

| | `LeanS3FileIO` | Iceberg's `S3FileIO` | The blob service, under `LeanS3FileIO` |
| --- | --- | --- | --- |
| PUT | 121 µs, 29,900/s | 966 µs, 4,200/s | 82 µs |
| GET | 96 µs, 66,600/s | 379 µs, 13,300/s | 59 µs |
| HEAD | 83 µs, 76,800/s | 260 µs, 25,300/s | 41 µs |
| DELETE | 105 µs, 30,300/s | 282 µs, 19,000/s | 77 µs |

With Java 25 first on the path, and a blob service running:

```sh
./waybill test -pl storage -am -DskipTests
java -cp 'storage/target/test-classes:.waybill/lib/*' io.waybill.storage.StorageLoad http://127.0.0.1:8280 BLOB_PID [io-impl=CLASS]
```

On `workloads/quiet-slow-blobs.json`, with storage at 25 ms at the median and 150 ms at p99, guesses took about 25 ms from a stock append. Hedges took the append endpoint's p99 from
377 to 309 ms, for 8% more requests, when a tenth of writes were hedged too. These are medians of three runs on a busy 32-core machine, with a wait for marks in each commit; the journal has each run.

## The blob service

With 20 million objects whose names are about 85 bytes, the index took 1.2 GB of disk. A restart after a kill took 2.8 s,
and the process held 0.3 GB of memory then and 0.9 GB under load. That was recorded in `05c0b51`.

## The engine tests

The engine tests took 3 minutes on a busy 32-core machine, and 28 on two of its cores, as recorded in `b1af81a`.

## The archive

These are from 32-vCPU AMD EPYC virtual machines, on which the nodes and the blob service share one disk. They are single runs unless several are given.

`faults disaster` fails if over 1 s is lost, if a key lands twice, or if a restore undoes a drop, an unregister, a revocation or a deletion. This run had its machine to itself, and a build that copied more slowly:

```sh
./waybill faults disaster --rate 4000 --seconds 40 --keys 331378566 --slow-blobs
```

| With 331 million keys, in 15 GB | |
| --- | --- |
| Acknowledged in time | 153,280 of 160,000 appends. The cluster was still catching up at the loss |
| Lost | 429 of those, which is 0.1 s of the load |
| The checkpoint is downloaded, and the log replayed | After 26 and 31 s |
| All three nodes serve | After 159 s. Most of that is their copying |
| The takeover has ended | After 190 s |

With `--rate 500 --seconds 8 --keys 55000000`, or 2.5 GB, today's nodes serve after 24 to 27 s on 12 cores, against 50 to 57 s with that slower copy (three runs each). They copy at about 265 MB/s.
A day at the peak can leave about 38 GB with its notes. By arithmetic that serves after about 260 s, if the restored node can send 4.3 Gbit/s. It has not been run.

| On a busy machine | Result | How |
| --- | --- | --- |
| Restore of 20 million keys and a million commits, less storage's time | 15 s | `RestoreBenchmark DIRECTORY 20000000 1000000`, run like `LogBenchmark` with `-Xmx6g` |
| A checkpoint at the peak, where 30,000 tables keep 100 snapshots | 1.8 to 2.4 GB in ten minutes. So a day holds about 310 GB of them, and 150 GB of log | `CheckpointCostBenchmark DIRECTORY 13`, run in the same way |
| Share of the leader's CPU, at 1,400 commits a second | 0.1 to 0.8% in 20 s windows, without receipts | Samples in the archive's code, during an overloaded `bench` |
| Uploading a whole checkpoint | 5 CPU-seconds a GB | The same |

These are three alternating runs each of `workloads/peak-steady.json` at `--scale 0.4`, timed for 30 s on a machine of their own. Those without had `--config archive.location=off`.
Appends and CPU differ by less than runs of one kind do. Expiries wait, and since they are 1.6% of the commits, they raise the p99 of all. The whole peak was not compared.

| 1,600 commits a second, fast blobs | Without | With |
| --- | --- | --- |
| Nodes' cores | 9.6, 8.8, 9.4 | 9.7, 9.3, 9.3 |
| Append p50, ms | 21, 17, 20 | 21, 19, 18 |
| Append p99, ms | 96, 73, 75 | 97, 77, 71 |
| Expiry p50, ms | 19, 17, 19 | 114, 99, 102 |
| p99 of all commits, ms | 105, 84, 92 | 134, 116, 114 |

## Health

| 30,000 tables of three snapshots, one node on 12 cores, three runs | `curl -w '%{time_total}' .../v1/table-health` |
| --- | --- |
| First request after a restart, with an empty page cache | 0.76, 0.84 and 1.18 s |
| Later ones, which read again only what changed | 0.09 to 0.14 s |

## The search for tables

Among 30,000 tables, `curl` timed twelve searches at 23 to 61 ms, on 20 cores that other work kept busy.

## Vended credentials

Cached keys add about 30 µs of CPU to a load, which is 6% to 7% for an empty table on three local nodes.
