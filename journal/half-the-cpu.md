# Half the CPU for a commit

## The aim

A commit of the peak's mix, with its loads, was to take half of the nodes' CPU that it takes in 0.5.0 (`f051ea10`). One 32-core machine was also to carry the whole peak with slow blobs, and its generator, through a kill with nobody giving up.

**Both are missed.** A commit takes **0.74** of the CPU, 3.43 ms against 4.65. ([Later changes](few-loops.md) made that 0.66.) The whole peak has only one valid pair of runs. In it the new build landed 3,855 commits a second against 3,268, and 230 operations of the unaided Iceberg clients gave up.

| For a commit | Aim | Now |
| --- | --- | --- |
| Ledger reads | 20 | 27 |
| KB allocated | 200 | 422 |
| Writes to each store | 7 | 8.2 |
| Forwards | 0.3 | 0.12 |
| PUTs | 2.5 | 2.84, and 2.90 in 0.5.0 |

## The roofline

By arithmetic from small programs, the messages and rows of 0.5.0 need 700 µs for a commit: 140 for HTTP and forwards, 130 for storage, 125 for three stores, 160 for the log and a guessed 150 for formats.
With a wake-up for each message that is 1,400, and with fewer messages and rows 450. So a commit still takes five times the first figure.

A prototype with a short path halved an append and a load, but had no real Avro, guards or grants. From it we estimated 0.55 for the mix. We shortened the one general path instead, so that no rule stands in two places.

## What each change gained

Each has its own method and base, so they do not add up.

| Change | Its own gain |
| --- | --- |
| [A mark for each round](a-mark-for-each-round.md#the-nodes-cpu) | A tenth of the nodes' CPU, for 4 ms more in a commit's median |
| [Less code before a proposal](less-code-for-a-commit.md) | 31% of the catalog's time in one process. Those parts were 17% of a profile |
| [Loads on the loop](loads-on-the-loop.md) | 13 to 19% of a load, and 4 to 7% of a commit of the mix, on one node |
| [Storage without threads](storage-without-threads.md) | About 2%, which is within the noise |
| [Three rows](three-rows.md#the-whole-mix) | 8.2 writes for 12.8, and no CPU that can be measured |
| Earlier: [the resident record, going straight to owners and all else to `85ea02d3`](resident-record.md#the-nodes-cpu) | 3 to 6% |

## The nodes' CPU: 0.5.0 against `778e145f`

[The method and script](resident-record.md#method) are those of the resident record: 1,008 commits a second, default settings, each build's own generator, and three turns on an otherwise idle machine with 32 AMD EPYC cores.
Two clusters ran side by side, and the nodes of each had five cores. The rule for void runs was set beforehand. It is that page's, and also voids a run that lands over 3% more than is offered (*ahead*).

An append p99 is that of the worst group, and times are in ms. *Pause* is the mean of three readings of each node's `waybill_batching_pause_seconds`. *Host* is how many seconds the machine's CPUs waited for their host. No run broke a promise.

| Turn | Build | Host | Void | CPU | With compilers | Cores | Commits a second | Gave up; in warm-up | Append p99: ours; stock | Load p99 | Storage requests; PUTs | Pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.5.0 | 33 | Ahead, full | 4.67 | 5.49 | 4.90 | 1,050 | 7; 35 | 24,904; 12,198 | 3,369 | 6.37; 2.91 | 1.7 |
| 1 | 0.5.0 | 33 | Behind, full | 5.00 | 5.85 | 4.88 | 976 | 8; 46 | 22,757; 23,904 | 4,850 | 7.06; 3.13 | 1.7 |
| 1 | New | 6 | | **3.41** | 3.84 | 3.43 | 1,008 | 0; 0 | 354; 696 | 71 | 5.24; 2.84 | 0.8 |
| 1 | New | 6 | | **3.44** | 3.95 | 3.46 | 1,006 | 0; 0 | 368; 674 | 73 | 5.27; 2.84 | 0.9 |
| 2 | 0.5.0 | 34 | | **4.66** | 5.16 | 4.72 | 1,012 | 0; 1 | 2,521; 2,185 | 843 | 5.56; 2.89 | 0.3 |
| 2 | 0.5.0 | 34 | | **4.60** | 5.19 | 4.74 | 1,029 | 0; 2 | 3,383; 3,824 | 1,722 | 5.55; 2.88 | 1.2 |
| 2 | New | 6 | | **3.55** | 4.04 | 3.58 | 1,007 | 0; 0 | 464; 735 | 74 | 5.27; 2.84 | 1.1 |
| 2 | New | 6 | | **3.56** | 4.11 | 3.58 | 1,007 | 0; 0 | 402; 868 | 71 | 5.25; 2.84 | 0.9 |
| 3 | 0.5.0 | 2 | | **4.64** | 5.14 | 4.68 | 1,008 | 0; 0 | 977; 1,119 | 202 | 5.58; 2.92 | 0.8 |
| 3 | 0.5.0 | 2 | | **4.66** | 5.23 | 4.70 | 1,009 | 0; 0 | 518; 843 | 150 | 5.57; 2.91 | 0.8 |
| 3 | New | 1 | | **3.40** | 3.83 | 3.43 | 1,008 | 0; 0 | 377; 671 | 67 | 5.26; 2.84 | 0.7 |
| 3 | New | 1 | | **3.42** | 3.94 | 3.44 | 1,008 | 0; 0 | 466; 946 | 69 | 5.25; 2.84 | 0.6 |

- By the medians of valid runs the ratio is 0.74, or 0.76 with the compilers. The third turn, whose host was quiet for both, gives 0.73.
- The nodes of 0.5.0 were 94% busy and the new ones 70%, so much of the difference in the p99s is queueing.
- The mean pause is 0.8 ms in both. Fewer nodes of 0.5.0 paused, and those for longer.
- The new build's counts were 27.1 to 27.6 reads, 8.2 to 8.3 writes, 0.09 to 0.15 forwards and 419 to 424 KB. 0.5.0 has no such counters.

## The whole peak: 0.5.0 against `32807407`

The generator, three nodes and the blob service shared the 32 cores, with default settings. The run is the peak with slow blobs, cut alike for both builds: 85 s for 300, no keys, and the leader killed at 55 s for 15.

```sh
jq '.duration_s=85 | .warmup_s=30 | .faults=[{at_s:55, for_s:15, action:"kill", target:"leader"}]' workloads/peak-steady-slow-blobs.json >w.json
./waybill bench w.json --rehearse 25
```

The rule, set beforehand, voids a run only if its report does or it has none. **The host took over 10% in four of the six runs, which are void.** Every run had one election and broke no promise. 4,009 commits a second were offered.

| | 0.5.0, turn 1 | New | 0.5.0, turn 2 | New | 0.5.0, turn 3 | New |
| --- | --- | --- | --- | --- | --- | --- |
| The host took, % | 25: void | 12: void | 5 | 5 | 19: void | 13: void |
| Seconds waited for it | 1,626 | 788 | 477 | 402 | 832 | 684 |
| Commits a second | 1,698 | 3,394 | **3,268** | **3,855** | 2,473 | 3,113 |
| Gave up; in warm-up | 122,495; 63,684 | 144; 55 | 1,110; 101 | 0; 1 | 46,821; 426 | 778; 55 |
| The unaided clients gave up | 204 | 1 | 8 | **230** | 125 | 0 |
| Loads that failed | 127,037 | 10 | 33 | 0 | 49,578 | 9,728 |
| Append p99, s: ours; stock | Never; never | 18.4; never | 34.4; never | 2.8; 17.1 | Never; never | 24.4; never |
| Load p99, s | Never | 25.1 | 27.4 | 11.2 | Never | Never |
| Longest gap, ms | 1,678 | 1,184 | 524 | 455 | 1,886 | 717 |
| CPU for a commit, with compilers, ms | 5.95 | 2.86 | **3.80** | **2.48** | 4.59 | 3.04 |
| The generator's p99 of late starts, s | 31 | 18 | 26 | 6 | 30 | 23 |

- One pair is too few for a ratio, and the host took more from 0.5.0 in every turn. The generator reached its limit of operations in flight in all runs, so these are the whole machine's rates.
- In its valid run the new build kept up until the kill, with a commit p99 of 0.9 s. That was 1.5 s for the kill's first 3 s, and then rose to 12 s. It had not recovered by the end.
- In that run each unaided client gave up 115 times, and those with Iceberg's defaults mostly with `RESTException`. That machine had no HAProxy, [which very likely explains it](first-seconds.md#the-unaided-clients).
- In its void runs, four and five stock deletes ended in `IllegalArgumentException`. That was not traced either. Only three kinds of error were kept for each run, so 0.5.0 may have had them too.
