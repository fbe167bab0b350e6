# The streaming profile, and turns on a busy table

## The problem

A model that tried the catalog as a platform team would needed nine properties to tune one busy table. On defaults, nine in ten stock Spark INSERTs gave up, and after ten hours every stock client got 413.
The aim was one setting, with which 40 stock writers land 60 appends a second at a p99 of 1 s, on slow blobs.

## One setting

| Question | Choice | Rejected |
| --- | --- | --- |
| Where does it take effect? | `Inherited.get` falls back to it last, so every rule that asked there follows it unchanged | Storing the implied properties. A namespace's profile would need a commit on each table, and could never be taken back |
| Which wins, a table's profile or its namespace's explicit property? | The property. So a profile can never shorten a retention or lift a namespace's `serializable` | The nearest of either |
| How many snapshots does its window show at least? | 200. More would outweigh a window of 10 s at 60 a second | |
| Who may set it? | An admin, on any table, since it weakens every other writer's isolation | |
| What does it cost a load? | A few lookups in remembered maps. Joined sets of shown properties are kept, so nothing is hashed again. `CommitCostTest` did not change | A cache for each table |

**No window by default.** That needed the window's known wrong answers to fail first. Stock Spark's changelog with only an end is empty under [every shape of placeholders](placeholders-in-the-ancestry.md),
so the 413 and the table's health name the profile instead.

## What may be rebased

Read in Iceberg's main at f7ea0116, in a fork of Spark's main, and in an older copy of Trino's `IcebergMetadata`. [The earlier reading](rebase-by-default.md) covers Trino 483.

| Case | Source | Verdict |
| --- | --- | --- |
| A MERGE that matched no row, at `snapshot` | `SparkPositionDeltaWrite.commit`, `SparkWrite.commitWithSnapshotIsolation` and Trino's `finishWrite` ask for `validateNoConflictingDataFiles` only at `serializable` | Passes appends |
| The same past a compaction | It names no file, so `BaseRowDelta.validate` skips `validateDataFilesExist`, and `BaseOverwriteFiles.validate` finds no filter and no deleted file. `validateNoNewDeleteFiles` looks only at `VALIDATE_ADDED_DELETE_FILES_OPERATIONS`, which are `overwrite` and `delete` | Passes compactions |
| Another writer's append | The levels bind only engines that read them | Still needs `no-merges` and `no-overwrites` |
| `spark.insert.num-inserted-rows` | Only `AppendDataExec` makes an `InsertSummary`. It commits through `BatchAppend`, which validates nothing. A MERGE that only inserts has an operator of its own | Blind. Spark 4.2 was not run |

To tell a compaction from a delete in two reads, a snapshot's row has one more serial, of its newest ancestor that changed rows. It is left out while it equals the one for appends, which is also what an older row means.

## The wrong guess: that the rebase rule was enough

With only that rule, `hot-engines.json --defaults` landed 39 of 61 commits a second, and 1,135 gave up. That was one run on a crowded machine, with a window that hid nothing. Each compaction or delete gave a 409 to the 20 or so INSERTs in flight. Each of those was owed a turn,
turns go one at a time, and each turn held up all appends. So more lost than the line could carry.

A turn now holds up only what its writer would not pass. That left the appenders' own turns, which three designs served. The figures are from a model with the real `Turns`, real time and
log-normal waits in place of work: 36 INSERTs a second for 30 s, beside 15 deletes a second, with Iceberg's four retries. Each ran once.

| Appenders' turns | Gave up, with 24 clients and with one | p99 of those that landed, s | Deletes' median, s |
| --- | --- | --- | --- |
| None after a first loss. Then one for all who wait, until each of those very commits has come | **449**, 1 | 2.7, 1.4 | 0.2, 0.4 |
| At once, and others may join. It ends after as many commits from each client | 1, **67** | 1.5, 2.7 | 0.4, 0.3 |
| The same, but it lasts for twice the need and at least 0.5 s. Chosen | 0, 0 | 1.3, 0.9 | 0.5, 0.5 |
| The same with at least 0.8 s | 0, 0 | 1.6, 0.7 | 0.7, 0.7 |

A load does not say which commit it is for. So the first design waited for commits that were not coming, its turns lapsed, and the table's budget barred them. On real nodes, with the same mix, 399 to 551 of
about 2,100 appends gave up in three runs. The second ended too early for a client with many threads. The third counts nothing, and is the least code. With one delete a second or fewer, nobody gave up under any.

## Measured

Three nodes, the blob service and the generator on eight cores of a quiet machine, with slow blobs, for 45 s after 10 s of warm-up. Two builds ran in turn three times, with four workloads side by side. The first pair is void, since the host took up to 22% of the cores,
and is in brackets. No run broke a promise. Both builds had the first design of appenders' turns.

| `hot-engines.json --defaults` | Appends a second, of 60.6 | Gave up | Append p99, ms | Tries for each |
| --- | --- | --- | --- | --- |
| Appends pass only appends | (60.7); 60.1; 60.0 | 0 | (1,835); 1,512; 1,819 | 1.16 to 1.18 |
| They pass compactions too | (60.3); 60.0; 60.3 | 0 | (1,658); 817; 808 | 1.03 to 1.04 |

The final turns, at `7673147b`, ran only on the crowded machine, once each and with one node. The first two runs were out of CPU for over half of their time.

| Workload | Gave up | Append p99, s |
| --- | --- | --- |
| `hot-engines.json --defaults` | 0, and 60.2 of 60.0 a second landed | **3.1** |
| 36 stock INSERTs beside 15 deletes a second, where the first design (`9619d76f`) lost about 500 | 0 | 2.4 |
| `strict-beside-appends.json`, with the limit of a second that was later taken back | 0. Under 0.05 overwrites a second landed, and the rest had become invalid | 1.4 |

Once that machine was calm, three nodes on twelve of its cores at `ab1ffbc7` landed all 60 appends a second of `hot-engines.json --defaults`, in one run. Nobody gave up, and the worst group's p99 was 861 ms. So the 3.1 s were the crowding's.

The generator needed a fix first. Its Flink stand-ins took 1,021 sinks each in rotation, and a window reaches back to every sink's last commit. So nothing was ever hidden, and a commit's replies came to 428 KB, against 210 now.

One earlier run on the crowded machine, at a load of 200, reported that the window did not show the newest history. It had seven elections, and requests were still queued when the check began. That check compares two loads, so a commit
that lands between them fails it. That is the likely cause, and was not confirmed. The check now loads both again if the table has moved.

## An abandoned turn

The aim of a second at most is **missed**, except at snapshot isolation, where a turn holds no append. [A later entry](abandoned-turns.md) meets it for writers that clean up.

A stock statement that finds a conflict leaves without a word, and looks like one that is still at work. Its turn held appends for up to 5 s.

| Option | Verdict |
| --- | --- |
| Let the appends land, and put the statement after them as if it had come first | No. The rows would end as after a turn, but a reader could see an order that no serial history has. That is `over-appends`, which is the owner's to choose |
| Watch storage for the writer's clean-up | Not built. It saves only the second half of the turn |
| End any turn once an append has waited 1 s | Measured below. It would also starve a slow appender or transaction, which has no conflict to find |
| The same, only for a writer that validates | Built in `f2a71e20`, and taken back |

| `strict-beside-appends.json` | Append p99, s | Row deltas that gave up, of about 60 | Overwrites landed, of 1.7 a second |
| --- | --- | --- | --- |
| Turns of up to 5 s | (5.1); 5.2; 5.0 | (0); 0; 0 | (0.1); 0.1; 0.2 |
| They end after an append's 1 s | (1.5); 1.4; 1.4 | (0); 0; **1** | (0.1); 0.1; 0.1 |

That row delta outlived its 10 s of history. In one run with long turns, two commits of Iceberg's unaided client gave up instead.

**Why it was taken back.** That workload hid the price, since nearly all of its overwrites become invalid anyway. A model then tested a table with default settings and one append a second, beside stock overwrites of another partition that need 1.5 or 2.5 s an attempt.
Before, 8 of 8 landed at their third try, and the slowest append took 2.6 s. With the limit, **none of 8** landed. A commit that gives up is worse than an append that waits. The unit tests had passed, because their model of a busy table held no real append.

## Five strict commits a second: missed

| 40 strict appenders | Commits a second | Fewest and most by one writer |
| --- | --- | --- |
| One commit in flight each | (3.7); 4.2; 4.2 | 4, 5 |
| 8.6 offered a second | (3.8); 4.4; 4.4, and 0.2 by the unaided clients | 3, 6 |
| 60 offered a second | (3.9); 4.6; 4.8, and 0.2 by the unaided clients | 4, 6 |

The rate does not fall with the load, and is shared evenly. It rises a little, since several of a client's loads then race for its turn. By arithmetic, a turn is the writer's three waits for storage (101 ms), the catalog's read (42), its write (45) and the log's marks (35), or 4.5 a second.

| Option | Gain by arithmetic | Why not |
| --- | --- | --- |
| Start the data file's check from what the lost attempt named | 4 ms | It only moves from one parallel wait to another |
| Build a retry on its predicted list, and read the real one beside the write | 28 ms | It still gives under 5 for one commit in flight, and adds a second way to inspect a commit |
| Give each turn to two writers | 34 ms | The loser spends one of its four retries |
| Send each request twice | [Measured before](turns-for-those-who-return.md) | It spends storage's budget |
| Write the marks beside the metadata file | 35 ms | It changes the commit rule, and is the one to try |
