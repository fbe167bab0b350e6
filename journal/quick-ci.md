# A quicker CI

## The problem

`.ci/run` of 0.5.0 was reported at 28 minutes on 32 cores, and had to come under 20 with nothing dropped. It follows [the queue](ci.md).

All figures here are from a 32-core machine that nine others shared, at loads of 30 to 180. Wall times say little there, so the
guide was CPU time, which the runner now prints for each job. It leaves out processes that outlive their job's JVM, such as
detached clusters and the engines' shared ones. Each figure is one run.

One run of 0.5.0, in 8 slots, took 176 s to build with cold caches and about 27 minutes for its 496 jobs. None failed.

| Jobs | How many | CPU, s | Time in a slot, s |
| --- | --- | --- | --- |
| Engines | 27 | 3,890 | 2,703 |
| The Java client's, on a cluster | 36 | 2,283 | 1,426 |
| Upgrades | 9 | 1,040 | 999 |
| The rest of `harness` | 68 | 4,260 | 2,635 |
| `catalog` | 171 | 1,696 | 2,474 |
| `ledger` | 75 | 732 | 1,578 |
| Lint | 2 | 484 | 147 |
| All others | 108 | 548 | 1,019 |
| All | 496 | 14,933 | 12,981 |

So 32 cores need 7.8 minutes at least, and 16 slots need 13.5. The slots were the first limit, since a job keeps only 1.15 cores busy.

## What each change gains

| Change | Before | After |
| --- | --- | --- |
| 24 slots on 32 cores, for 16 | 13.5 minutes, by division | 9.0, by division |
| Small classes share a JVM (those under 20 s, outside `harness`) | 266 classes: 823 s of CPU, 926 s in slots | 269 classes: 389 and 666 s |
| The client's classes share a cluster | About 40 s of CPU to start each | Once for each JVM. `SkippedRunsTest` went from 18 s to 4 s |
| Fixtures for old data | Six releases built, and a wait of five minutes | One built. `FirstReleaseUpgradeTest` went from 348 s to 98 s, making its fixture included |
| The lint without C2, and with the parallel collector (up to `tables`, four threads) | 124 s of CPU, 37 s | 59 s of CPU, 43 s. The whole lint went from 479 s of CPU to 242 |
| `LongHistoryTest` makes its 510 snapshots from 15 threads | 232 s of CPU, 113 s | 109 s of CPU, 30 s |

A whole run from a fresh clone with the fixtures and the shared JVMs, but before the other three changes, took 36 s to build and 1,424 s for
513 jobs, at a load of about 150 from other work. Its 15,931 s of CPU cannot be set beside the first run's: it had 17 more jobs, and the engines' tests,
which these changes do not touch, cost 18% more. Sharing the client's cluster gained less than hoped there, since most of its JVMs took only two to four classes.
From these figures we guessed 10 to 12 minutes for a quiet machine. With all the changes, a fresh clone and warm package caches, a run beside little other work took **13.1 minutes**: 36 s to build, and 750 s for 523 jobs with 14,977 s of CPU.
The same at a lower priority, beside eight busy builds and a load of up to 590, took 26 minutes. Three engine classes then reached the limit of 1,200 s, and one test its own of 300 s. All four passed with cores to spare.

From a fresh clone with warm caches, the queue starts after 36 s on 8 cores, so the build was left alone.

## Sharing a JVM

| Option | Verdict |
| --- | --- |
| One launcher call with many classes | Not tried. One report and one log for all, and a crash would have no name |
| A resident JVM for each slot, fed through a pipe | Not tried. Bash starts background processes with SIGINT ignored, which their children inherit |
| A JVM that takes a list, and stops at the first class that does not pass | Chosen. Its exit status belongs to the last class that began, so the runner's verdicts stand as they were |

`testing/Batch.java` renames the file that the JVM appends to, so a crash's or a hang's dump lands in the right log. It begins no class
after a tenth of the time limit, so one `timeout` around the JVM is enough, and a class that took the whole limit is `HUNG` even if it ended.

Other classes of `harness` do not share. Each holds a hundred ports until its JVM ends, and there are only a hundred such blocks.

## Fixtures

Keys last a day and dropped tables not much longer, so stored data read on a later date shows less than it did.

| Option | Verdict |
| --- | --- |
| Check only what does not expire | No. Replayed keys are the point |
| Give the nodes a clock through `Seams` | Not tried. The catalog, the blob service and Iceberg's client, which mints keys, read the system's clock |
| libfaketime, under a JVM that starts the nodes | Chosen. The programs are unchanged, and moving the clock replaces the five minutes' wait |

A fixture that was made 400 days in the past, itself under libfaketime, passes today.

**A wrong first version passed seven of eight fixtures.** A node knows a copy of its directory by an inode, so every unpacked node
distrusted its disk and compared logs first. That is not the path of an upgrade. Only the test of vouching noticed, because it expects
another message. Unpacking now seals each directory again, and the tests assert that no node took its disk for a copy.

Rolling upgrades from releases before 0.5.0 are no longer offered, so their four tests went. The rest start from 0.5.0.

## Luck

| Test | It rested on | Now | With the guard taken out |
| --- | --- | --- | --- |
| `HangUpTest` | The loop being stuck before the first socket came, and reading all twenty within one tick | A latch, and a loop that stays behind | Fails. Neither version notices if only `lastWasLate` goes |
| `HaProxyTlsTest` | A pause of 500 ms staying under a second, tried again for a minute | One try, judged by the duration that HAProxy logs for a failed check | Fails |
| `RandomFaultsTest` | Writers chose nodes outside the seed | Each has a stream split from the seed. The faults' order is unchanged | |
| `PlantedBugsTest`, `OldBugsTest` | Any failed assertion skipped a seed in silence | Only another broken promise does, and is printed. A planted bug's seed must pass without the bug | |

## Measured and left out

Class data sharing, for one start and one request or query:

| Process | CPU without, s | With an archive, s | Making the archive, s of CPU |
| --- | --- | --- | --- |
| A node | 3.9 | 2.7. With only the libraries in it, or with classes linked ahead, 2.9 | 9 |
| Spark | 11.5 | 6.6 | 28 |
| Trino | 14.7 | 9.4 | 47 |
| Flink | 9.2 | 6.1 | 17 |

At a guess of 900 nodes and 150 engines, that is 1,800 s of CPU, or a minute of the run. It needs a training run, a class path that
begins with jars, and a way to hand the archive to each child, and the first wave of jobs would start before it was ready. It is the next step
if CI grows. The serial collector gained another 0.1 to 0.4 s, and is not what nodes run on.

Some real waits stay, because their length is what they test: `PartialCutTest` (270 s), `MisplacedNodeTest` (ten refused drops, 111 s) and
`ManagedOnMinioTest` (113 s, of which a minute is the archive's shortest retention). They hold a slot and little CPU. `FaultsTest`, `BenchTest` and
`UpAndDownTest` keep the optimizing compiler in their nodes, at 1,140 s of CPU together, since they test what users run.
