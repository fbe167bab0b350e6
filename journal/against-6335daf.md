# Against 6335daf, on one machine

## The question

6335daf missed the latency targets with slow blobs, and one 32-core machine no longer carried the peak. What do the changes since then gain together?
These runs do not say what each gains alone. [docs/reference/benchmarks.md](../docs/reference/benchmarks.md#on-one-machine) has the method. Each series had a fresh machine,
and a run is void by [the generator's own rule](../docs/reference/workloads.md#what-voids-a-run).

Rows are in the order in which they ran. "Waited" is the seconds for which the machine's vCPUs together waited for the host, as the host measured it
over the whole command. "Stolen" is the generator's figure. Costs are the nodes', for a commit and its load. No report had a broken promise.

## The release's figures

These came last, after [batching](batching.md). The sections below them are of earlier builds. Each series had a fresh 32-core machine, and each build its own generator.
Cells give the runs in order, and times are in ms. No run was void, and none of Waybill's broke a promise. Whole runs of both builds did not fit in the time, so the alternated ones are cut.

```sh
jq '.duration_s=90 | .warmup_s=40 | .existing_keys=0 | .faults=[] | .blob_latency_ms=[25,150]' workloads/peak.json >slow.json
./waybill bench slow.json --scale 0.4 --rehearse 20
jq '.duration_s=70 | .warmup_s=30 | .existing_keys=0 | .faults=[]' workloads/peak.json >fast.json
./waybill bench fast.json --rehearse 35
./waybill bench workloads/peak.json
```

| | 0.4, slow blobs: 6335daf | `13b625c` | The peak, cut: 6335daf | `91673d9` | The peak, whole: `117caf2` |
| --- | --- | --- | --- | --- | --- |
| Stolen, % | 9.2; 0.9; 0.5 | 0.1; 0.2; 0.1 | 1.2; 0.1; 2.2 | 2.3; 0.2; 0.1 | 0; 0 |
| Commits/s | 1,617; 1,597; 1,597 | 1,598; 1,598; 1,599 | 2,728; 3,467; 3,096 | **3,672**; 4,003; 4,012 | 4,007; 4,006 |
| Gave up | 106; 0; 0 | 0; 0; 0 | 6,263; 209; 137 | **63**; 0; 0 | 0; 0 |
| The same in warm-up | 220; 0; 0 | 0; 0; 0 | 2,168; 37; 22 | 37; 0; 0 | 0; 0 |
| Commit p50 | 8,385; 262; 254 | 154; 157; 153 | 24,494; 11,084; 16,572 | 4,956; 76; 46 | 86; 66 |
| Steady append p99, worst group of our client | 48,824; 509; 467 | 268; 270; 268 | Never; 31,343; 27,034 | 7,766; 187; 101 | 377; 279 |
| The same of stock clients | 30,507; 802; 776 | 587; 589; 598 | Never; 23,200; 27,066 | 11,289; 388; 186 | 790; 530 |
| Load p99 | 11,739; 110; 106 | 37; 43; 39 | 29,344; 17,514; 22,053 | 7,119; 101; 53 | 398; 252 |
| CPU | 7.93; 6.47; 5.99 | 4.19; 4.86; 4.23 | 5.07; 4.06; 4.40 | 3.37; 3.18; 3.04 | 3.17; 3.22 |
| KB | 134; 147; 148 | 58; 58; 58 | 114; 119; 120 | 43; 52; 53 | 57; 57 |
| PUTs | 2.63; 2.51; 2.51 | 2.56; 2.56; 2.56 | 2.55; 2.52; 2.54 | 2.57; 2.43; 2.41 | 2.44; 2.43 |

- **The latencies at 0.4 are met.** That build had two event loops a node, and the release has four, which cost about 0.15 ms more of CPU at a light load.
- **At the peak, by medians, CPU is 0.72 of 6335daf's, against a target of 0.5, and bytes are 0.44, against 0.4.** PUTs are 0.96. 6335daf never reached the rate, so its histories and replies stayed shorter.
  At equal rates, at 0.4, the three are 0.65, 0.40 and 1.02. [What is left](batching.md#what-is-left) does not add up to the further 30% of CPU.
- **One machine carries the whole peak again,** with a day's keys and the leader killed, in both runs. It is 82% busy, and one of the three cut runs fell behind.
- **The kill misses the limits that are set for separate machines.** There was one election, and a gap of 353 and 355 ms. The commits' p99 was 376 and 274 before, 2,398 and 2,357 for 3 s, 1,774 and 1,102 for the next 5, and then the usual.
  After the node's return it rose again, to 1,054 and 823. We did not look into that.

### Beside the peers

`79c1d0c`, with `saturate-stock.json` and `saturate-native.json`, `--strict --closed-loop 384 --rehearse 25`. Cells are commits a second, with the p99. Nobody gave up.
Each peer answered some repeats of a landed commit with another outcome.

| | Fast blobs | Slow blobs, one run |
| --- | --- | --- |
| Waybill, stock clients | 4,094 (241); 4,316 (226); 4,099 (234) | 992 (724) |
| Waybill, our client | 9,576 (98); 10,333 (77); 10,391 (76) | 3,473 (244) |
| Iceberg's reference server | 1,982 (526); 1,971 (628); 1,417 (863) | 773 (930) |
| Unity Catalog | 745 (770) | 226 (2,253) |

**That is 2.1 and 5.2 times the best peer, against targets of 3 and 10.** The machine was 75 to 80% busy. In a like run with our client, the generator and the blob service took 9.6 cores, so at ten
times they would need 19, and the nodes 29. With slow blobs it was 31 to 43% busy, so those figures are 384 writers' latency and not a capacity.

## At 0.4 of the peak, with slow blobs

No run was void, had an election or listed an error. Groups are in the workload's order, so the hot tables' come first. Times are in ms.

| Build | Waited; stolen | Commits/s | Gave up | Commit p50; p99 | Load p50; p99 | Append p99, our client | Stock | Iceberg's own: sampled, unaided, keyless |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6335daf | 735; 5.2% | 1,687 | 2 | 350; 3,817 | 7; 1,414 | 2,071; 3,758; 2,941; 2,916 | 4,555; 4,411; 4,444; 4,202; 4,383; 4,370 | 4,489; 4,387; 4,329 |
| f3a6ef9 | 3; 0.1% | 1,598 | 0 | 157; 678 | 5; 46 | 260; 286; 269; 269 | 598; 573; 547; 547; 608; 573 | 597; 639; 631 |
| 6335daf | 6; 0.2% | 1,599 | 0 | 272; 946 | 4; 146 | 556; 529; 564; 580 | 836; 884; 834; 795; 803; 828 | 901; 908; 857 |
| f3a6ef9 | 6; 0.1% | 1,599 | 0 | 157; 677 | 5; 47 | 295; 263; 274; 273 | 581; 582; 553; 539; 538; 540 | 622; 558; 630 |
| 6335daf | 3; 0.1% | 1,606 | 0 | 265; 926 | 4; 138 | 533; 525; 522; 535 | 828; 789; 818; 775; 779; 869 | 845; 919; 845 |
| f3a6ef9 | 6; 0.2% | 1,599 | 0 | 158; 672 | 5; 48 | 275; 300; 272; 279 | 602; 579; 550; 547; 551; 556 | 596; 600; 624 |

The two that gave up were a row delta and an overwrite of our client. In 6335daf's second run, one commit of the unaided keyless client gave up too.

| Build | Cores: nodes; generator; blobs | CPU, ms | KB | MB/s to clients; storage; nodes | PUT; GET; HEAD; DELETE |
| --- | --- | --- | --- | --- | --- |
| 6335daf | 12.1; 7.9; 2.1 | 7.15 | 136.9 | 106; 53; 72 | 2.50; 1.10; 1.02; 0.04 |
| f3a6ef9 | 7.8; 6.0; 2.0 | 4.89 | 56.2 | 48; 32; 9 | 2.56; 1.18; 1.12; 0.00 |
| 6335daf | 10.9; 6.8; 2.0 | 6.80 | 137.7 | 101; 53; 66 | 2.51; 1.06; 1.02; 0.05 |
| f3a6ef9 | 8.0; 6.1; 2.0 | 4.99 | 56.1 | 48; 32; 9 | 2.56; 1.18; 1.12; 0.00 |
| 6335daf | 10.3; 6.6; 2.0 | 6.42 | 137.8 | 102; 53; 66 | 2.50; 1.06; 1.01; 0.05 |
| f3a6ef9 | 8.4; 6.4; 2.1 | 5.23 | 55.9 | 48; 32; 9 | 2.56; 1.18; 1.12; 0.00 |

The targets of 350, 650 and 50 ms are met in every run, the loads' by only 2 to 4 ms. One thing is worse: requests to storage rose by 5%. We take those for hedges, but did not count them apart.

## The peak, with fast blobs and the leader killed

| Build | Waited; stolen | Commits/s of 4,008 | Gave up: commits; in warm-up; loads | Elections | Gap, ms | Commit p50; p99 | Load p50; p99 | Generator's lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6335daf, **stopped at our limit of 235 s** | 2,202 | | | | | | | |
| e87c862, **void** | 1,857; 27% | 2,253 | 47,059; 73; 40,681 | 2 | 1,217 | 31,015; never | 29,737; never | 30,589 |
| 6335daf | 960; 1.0% | 2,392 | 24,332; 282; 8,116 | 1 | 821 | 28,951; never | 27,427; never | 29,573 |
| e87c862 | 2; 0.0% | 4,018 | 0; 0; 0 | 1 | 349 | 124; 956 | 18; 546 | 44 |
| 6335daf | 151; 3.3% | 2,388 | 16,756; 212; 7,138 | 1 | 687 | 27,181; never | 26,051; never | 27,951 |
| e87c862 | 124; 0.1% | 3,324 | 3; 5; 0 | 1 | 426 | 8,626; 17,908 | 8,290; 16,343 | 13,328 |

| Build | Cores: nodes; generator; blobs | CPU, ms | KB, too low | PUT; GET; HEAD; DELETE |
| --- | --- | --- | --- | --- |
| e87c862, **void** | 10.3; 8.2; 1.9 | 4.56 | 26 | 2.50; 1.38; 1.08; 0.04 |
| 6335daf | 14.7; 9.3; 1.9 | 6.13 | 69 | 2.48; 1.31; 1.08; 0.05 |
| e87c862 | 13.4; 9.9; 2.7 | 3.32 | 42 | 2.45; 1.12; 1.03; 0.02 |
| 6335daf | 14.6; 9.3; 1.9 | 6.11 | 82 | 2.51; 1.28; 1.02; 0.05 |
| e87c862 | 13.3; 10.8; 2.5 | 4.01 | 26 | 2.49; 1.23; 1.03; 0.03 |

- **One run of three carried the peak,** the only one on a quiet host. Its steady append p99s were 258, 250, 351 and 343 ms with our client, and 624, 602, 626, 591, 610 and 615 with stock ones.
  All appends' p99 was 222 ms before the kill, and 1,288, 1,052, 286, 645 and 538 from 0, 3, 8, 13 and 18 s after it. The node returned at 10 s. So even this run misses the usual p99 after 3 s.
- **The last run is not void, and it fell behind.** Its commit p99 was 10 s by the sixth second, 27 s before the kill. Its append p99s were 15.3 to 15.7 s with our client and 17.4 to 21.9 s with stock ones.
  A stock row delta, overwrite and transaction gave up, and six commits of the unaided clients. Its errors were two row deltas' "is not an ancestor of" and three failed POSTs of the unaided clients.
  The report names the generator and the blob service as limits. The host may have slowed its rehearsal and left the code cold, but we did not find the cause.
- **CPU is 0.54 and 0.66 of 6335daf's** in the two pairs, against a target of 0.5. The second pair had the more alike hosts. 6335daf never reached the full rate, and its figure includes
  work for commits that gave up, which flatters the new build. At equal rates, above, the ratio is 0.73.
- **These runs' bytes cannot be trusted.** The new build sent storage 7.9 KB for each PUT at 0.4, and here seems to send 2.1 to 5.7. The meter misses a connection's last second,
  which may be why. The manual takes its bytes from the runs at 0.4 and from [separate machines](peak-through-a-death.md).
- **The rule for void runs misses some of what a host takes.** In 6335daf's second run the vCPUs waited for 14% of the command's time, and the generator saw 1% stolen.

## Not run

We ran out of time for Iceberg's reference server, for a burst from impatient clients, and for the peak at its full length with a day's keys.

## The figures that these replace

These are of earlier builds, as the manual gave them. Only the first section's include the wait for marks.

### Against 27a0e44

Commit e0a4477 and 27a0e44 ran in turn, three times each, on one otherwise idle machine with 32 AMD EPYC vCPUs. The workload is the
peak's mix at `--scale 0.4 --rehearse 15`, cut to 45 s with 10 s of warm-up and no existing keys. The leader is killed at 27 s and returns at 37 s.
Each figure is the median, with the range. Every run carried the 1,596 commits a second that were offered, with no promise broken and no
retrying client giving up.

| | 27a0e44 | e0a4477 |
| --- | --- | --- |
| The three nodes' CPU, in cores | 9.3 (9.1 to 9.7) | 12.7 (12.6 to 12.9) |
| Commit p50, in ms | 17 (17 to 20) | 30 (30 to 30) |
| Append p99 outside the fault, in ms | 66 (65 to 91) | 94 (92 to 96) |
| The same through the fault | 332 (224 to 337) | 284 (255 to 290) |
| Longest gap between commits, in ms | 246 (188 to 271) | 217 (207 to 250) |

Marks add about 770 PUTs and 720 DELETEs a second to the nodes' 3,760 PUTs (measured at 782a308).

The blob service had no added delay. In those commits every change waits for [marks in storage](../docs/internals/replication.md#what-counts-as-committed), as with `raft.mark-every-commit`, so slower storage adds
its delay to each commit once more. With a delay of 25 ms at the median and 150 ms at the 99th percentile, and otherwise the same method, no promise broke,
and one commit gave up in the three runs of 27a0e44 and two in those of a9b2637:

| | 27a0e44 | a9b2637 |
| --- | --- | --- |
| The three nodes' CPU, in cores | 10.6 (10.3 to 11.0) | 12.7 (12.4 to 12.7) |
| Commit p50, in ms | 166 (162 to 183) | 290 (289 to 303) |
| Steady append p99 of Waybill's client, worst group, in ms | 454 (432 to 456) | 613 (550 to 825) |
| The same for stock clients | 742 (736 to 993) | 946 (903 to 1,064) |

Committing without marks, under the same delay, takes the p50 from 287 ms (285 to 690) to 171 (170 to 197), and with a voter out from 351 (304 to 471) to 238 (237 to 239).
[The journal](commit-without-marks.md#what-it-gains) has each run.

### On separate machines

Release 0.1.0 (`f05b5af`), against which later ones are compared. Three nodes, three blob services and eight processes of load each have
a virtual machine with 8 AMD EPYC vCPUs and 32 GB. The generator is `889c9ae`, run [by this procedure](../docs/reference/workloads.md#on-several-machines) on
`peak-steady.json` and `peak-steady-slow-blobs.json`, with `--scale 0.1` or without. That is 120 timed seconds, with no existing keys and no
fault. Slow blobs take 25 ms at the median and 150 ms at p99.

Each column is **one run** that was not [void](../docs/reference/workloads.md#what-voids-a-run). None broke a promise or had an election.

| | A tenth | A tenth, slow blobs | The peak | The peak, slow blobs |
| --- | --- | --- | --- | --- |
| Commits/s; offered | 399; 399 | 399; 399 | 3,990; 4,007 | 4,008; 4,007 |
| Gave up | 0 | 0 | 0 | 28, and 10 in warm-up |
| Commit p50, ms | 40 | 163 | 119 | 314 |
| Append p99, worst group: Waybill's client, ms | 85 | 429 | 2,437 | 706 |
| The same, stock clients | 271 | 742 | 4,082 | 1,446 |
| Iceberg's own client, unaided: with keys; without | 210; 192 | 778; 679 | 4,000; 3,914 | 1,341; 1,276 |
| Load p99, ms | 35 | 34 | 1,031 | 287 |
| A table's longest wait, s | 0.7 | 1.9 | 12.2 | 5.8 |
| Nodes' cores | 4.2 | 3.8 | 11.8 | 11.5 |
| Nodes' CPU for a commit and its load, ms | 10.5 | 9.6 | 2.95 | 2.87 |
| Nodes' MB/s: to clients; storage; each other | 32; 15; 16 | 30; 14; 20 | 301; 143; 187 | 302; 144; 189 |
| Nodes' KB for a commit and its load | 157 | 160 | 158 | 158 |
| Nodes' requests to storage for the same | 4.3 | 4.4 | 4.3 | 4.3 |

CPU and bytes repeat well at the peak, and p99s do not. The peak's come from a backlog in its last 20 s, in a run in which one node's
link dropped packets; its median second had a commit p99 of 380 ms. The network is tunnelled, with an idle round trip of 4 ms, and such
machines' speeds differ by up to a factor of two. So compare releases on the same machines. [The journal](referee.md) has each run.

### The peak

The whole of `peak.json`: 300 s, 350 million keys, and the leader killed for 30 s. Each column is one run at `da02261`, all on
one machine.

```sh
./waybill bench workloads/peak.json
```

| | A | B | C | Target |
| --- | --- | --- | --- | --- |
| Commits/s, of 4,008 | 4,006 | 4,007 | 4,007 | All |
| Gave up, of 961,000 | 3 | 0 | 0 | 0: missed in A |
| Commit p50, ms | 60 | 40 | 47 | |
| Steady append p99, worst group: our client, ms | 2,134 | 374 | 2,169 | 50: **missed** |
| The same, stock clients | 3,348 | 650 | 3,480 | 150: **missed** |
| The same, Iceberg's own client | 3,226 | 716 | 3,453 | |
| Load p50 and p99, ms | 9, 1,157 | 6, 435 | 7, 1,096 | |
| Longest gap after the kill, ms | 678 | 375 | 556 | 1,000 |
| Seconds from the kill to the usual p99 | over 11 | 8 | over 11 | 5: **missed** |
| Cores: generator; nodes; blob service | 10.1; 13.0; 2.5 | 9.8; 12.9; 2.4 | 9.9; 13.1; 2.5 | |

The nodes spend about 3 ms of CPU on a commit and the load that goes with it. "Steady" leaves out only the 5 s after the kill, so
these p99s come from the backlog that two nodes then work off. In the second before the kill, the p99 of all commits was 180 to
370 ms. The [journal](peak.md#the-whole-peak-old-and-new) has runs of earlier code, on faster and slower hosts.
