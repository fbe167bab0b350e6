# What the safe defaults cost

Each pair of builds ran in turn, three times, on a 32-vCPU AMD EPYC machine that ran nothing else. Blobs were slow: 25 ms at the median and 150 ms at p99. Cells list the runs in order.

## All fixes together, 60f72f1d against d8b9cc73

`workloads/peak-steady-slow-blobs.json`, cut to 45 s with 20 s of warm-up, with `--scale 0.4 --rehearse 20`. That is 1,600 commits and 1,600 loads a second. The few fixes after d8b9cc73 were not timed.

| | 60f72f1d | d8b9cc73 |
| --- | --- | --- |
| Commit p50, ms | 163; 160; 159 | 194; 195; 199 |
| Commit p99, ms | 660; 669; 668 | 711; 734; 724 |
| The slowest commit, ms | 2,337; 2,306; 2,349 | 2,419; 7,700; 2,345 |
| Append p99 of the worst group with Waybill's client, ms | 288; 276; 288 | 343; 354; 353 |
| The same with stock clients | 628; 615; 592 | 626; 620; 619 |
| Load p99, ms | 59; 49; 48 | 78; 82; 82 |
| CPU for a commit and its load, ms | 4.44; 4.55; 4.55 | 4.70; 4.86; 5.42 |
| Requests to storage for them | 4.9; 4.8; 4.9 | 5.3; 5.3; 5.3 |

By the medians a commit costs 35 ms and 7% of CPU more, and the loads' p99 is 33 ms higher. Nobody gave up, no promise broke and there was no election.
The run with a commit of 7.7 s waited for its host's CPUs five times as long as any other. We did not trace that commit.

## One hot table, 60f72f1d against 12870069

`workloads/hot-defaults.json`, cut to 25 s with 5 s of warm-up, with `--defaults --processes 1 --rehearse 10`. It offers 62 commits a second, half from stock Flink sinks and half from stock Spark INSERTs.
The second workload adds `--table-property waybill.rebase.no-merges=true`. The two ran side by side, on 16 vCPUs each.

| | 60f72f1d | 12870069 |
| --- | --- | --- |
| **Defaults:** commits a second | 62.3; 62.4; 62.3 | 35.0; 34.7; 34.5 |
| Of which the Spark groups' | 28.9; 28.9; 28.9 | 2.9; 3.0; 2.8 |
| Gave up | 0; 0; 0 | 424; 419; 434 |
| p99 of the worse Flink group, ms | 557; 584; 590 | 885; 874; 967 |
| **With `no-merges`:** commits a second | 62.1; 62.0; 62.3 | 62.6; 62.3; 61.8 |
| Gave up | 0; 0; 0 | 0; 0; 0 |
| p50, ms | 336; 321; 322 | 350; 354; 348 |
| p99, ms | 586; 556; 559 | 608; 620; 646 |

No promise broke in any run.

[Strict Spark INSERTs](consent-to-rebase.md) are by far the largest cost: nine in ten give up on such a table until its owner sets `no-merges` or they use Waybill's client.
Some of their loads failed too. We take those for loads that timed out while they waited for a turn, but did not trace them.

With `no-merges` the rebase is as before, so the 30 ms at the median belong to the other fixes. That is about one write to storage, which is what [marking every commit](bugs/BR43-every-disk-goes-back.md) adds.

## Many tables, 60f72f1d against ba89b6be

`workloads/peak-steady-slow-blobs.json` with no earlier keys, cut to 45 s with 20 s of warm-up, with `--scale 0.4 --rehearse 20`. That is 1,600 commits and 1,600 loads a second. Its tables consent to every rebase, so the workload is the same for both.

| | 60f72f1d | ba89b6be |
| --- | --- | --- |
| Commit p50, ms | 169; 160; 159 | 202; 193; 197 |
| Append p99 of the worst group with Waybill's client, ms | 396; 280; 291 | 360; 344; 350 |
| The same with stock clients | 628; 602; 595 | 652; 650; 656 |
| Load p99, ms | 68; 51; 48 | 85; 78; 81 |
| CPU for a commit and its load, ms | 5.37; 4.64; 4.61 | 5.48; 4.70; 4.68 |
| Requests to storage for them | 4.9; 4.8; 4.9 | 5.2; 5.2; 5.2 |

Nobody gave up, no promise broke and there was no election. No fix was measured by itself. This load hardly meets the paths that read more now: footers after a lost type, a drop's last file, and a stock expiry's search.
The whole peak was not run.

## Many tables, f14277df against 5b503e14

These are the fixes of rank 2. The load is the same, cut to 40 s with 15 s of warm-up.

| | f14277df | 5b503e14 |
| --- | --- | --- |
| Commit p50, ms | 213; 201; 201 | 206; 200; 202 |
| Commit p99, ms | 765; 738; 752 | 752; 739; 738 |
| Load p99, ms | 99; 88; 89 | 91; 87; 89 |
| CPU for a commit and its load, ms | 5.35; 5.18; 5.17 | 5.46; 4.96; 5.20 |
| Requests to storage for them | 5.25; 5.27; 5.28 | 5.28; 5.28; 5.29 |

No cost shows, nobody gave up and no promise broke. On [a secured cluster with a kill](bugs/BR84-unchecked-peak.md), the median p99 went from 815 to 894 ms, with ranges that overlap.
Neither load has PyIceberg's manifests, Flink's commits, the grant `append`, equality deletes or `auth.off`, where these fixes do most of their work. Each bug's page counts its extra requests and rows.

## Many tables, 5982ddea against ce5fbdcd

These are the fixes of rank 3 and of later finds, under the same load. The output that was kept lacks the commits' overall latency. The host was busiest in the first run of 5982ddea.

| | 5982ddea | ce5fbdcd |
| --- | --- | --- |
| Overwrite p50, ms | 852; 604; 564 | 556; 558; 535 |
| Load p99, ms | 457; 120; 99 | 96; 97; 93 |
| CPU for a commit and its load, ms | 5.86; 5.94; 5.62 | 5.77; 5.70; 5.42 |
| Requests to storage for them | 5.1; 5.3; 5.3 | 5.3; 5.3; 5.3 |

No cost shows, and no promise broke. Each run went on with 35 s of `workloads/strict-beside-appends.json`, which meets the new turns:

| | 5982ddea | ce5fbdcd |
| --- | --- | --- |
| Overwrites that land each second, of 1.7 offered | 0.1; 0.1; 0.1 | 0.2; 0.3; 0.2 |
| Load p99, ms | 40; 59; 56 | 53; 35; 61 |
| The loads' highest reported percentile, ms | 134; 254; 268 | 1,020; 130; 5,259 |

Most of those overwrites truly conflict. In the second run of ce5fbdcd one keyless overwrite failed with a `RESTException`, whose cause was not traced. No fix was timed by itself.
One run on a busy machine put a selective Python scan of three million rows at 0.94 s of CPU, from 0.07 s, since a filter that takes NaNs skips no row group.
