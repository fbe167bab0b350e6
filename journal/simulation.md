# Simulating blocking code

The catalog is plain blocking code on virtual threads. We wanted to run that very code deterministically, for days of
simulated time. [docs/internals/simulation.md](../docs/internals/simulation.md) says what it covers.

## Choices

| Option | Outcome |
| --- | --- |
| Write the catalog as callbacks on one event loop | Easy to simulate, and much harder to read. |
| Platform threads that pass a baton | A thread that blocks on a lock or a future would have to say so. Every wait in the catalog would need a wrapper. |
| Virtual threads on our own scheduler | Chosen. Locks and futures park and wake through it unchanged. It needs one private JDK constructor, in tests only. |

Iceberg's commit path reads the wall clock, draws UUIDs and polls thread pools, so the simulated stock client builds its
requests by hand, with Iceberg's writers for the files.

A black-box checker would lose history to snapshot expiry, and would have to search for a linearization. Here the log is
at hand, so the checker reads every table at every position and checks each step and reply against that. A failure is
reported at the step that causes it.

## Bugs that it found

| Bug | Found in | Cause |
| --- | --- | --- |
| A stale load | Seed 42 of the first 70 | A load that needs a metadata file shares that of a queued commit. A commit stays queued until its thread hears the verdict, and a second owner had committed since. |
| 404 for a commit that had landed | 4 of 600 seeds | A day-old commit without a key got 422 instead of 409, but still 404 if its table's name was gone. Clients delete their files at a 404. |
| Two commits retry for ever | 1 of 1,900 seeds | A queued refusal carried the table that it had seen. When that was out of date, each of two refused commits built on the other's. The fix for an earlier bug had brought this in. |
| A replay names a purged file | 2 seeds of the first long run | A table's rows outlast the start of its purge, and a day-old commit without a key was recognised in them. Such a table is no longer shown. A node that lagged could also replay a record past its 24 hours, which the check at first allowed; a replay now waits for a read index. |
| A valid commit is compared with the wrong parent | 11 replies of 400 in 10,000 seeds that passed | A lagging node's rows caught up under a doomed draft, which then found an undecided snapshot in the parent's place. The comparison was kept for the next attempt. It is now kept for one parent only, and a 400 fails a run. |
| The janitor's sweep stops with an exception | Twice in 670 seeds | Another job had just erased the table, or expired the same snapshots. |

The first three, and the purged file, have tests of their own, since a seed replays only on one commit.

## Where the simulation was wrong

- **It missed a bug that lost rows.** The fault harness found it: a step was abandoned between another's reading the tip
  of the queue and joining it. Over 2,000 seeds had passed, because threads switched only where they waited. Now a thread
  can be preempted at any read of the ledger. With the fix taken out, 1,500 seeds still passed: the bug needs four commits
  in flight on one table, and five clients on three names rarely had that. With up to 24 clients, a hotter table and a
  slower log, one seed in 1,200 finds it. So 200 seeds are a smoke test, and a change to the pipeline deserves 10,000.
- **About one seed in 600 could not replay, or hung.** Since JDK 24 a virtual thread also unmounts at a contended monitor,
  and `new Deflater()` shares one with the JVM's cleaner thread. A step now lasts until the thread parks, however often
  the JVM suspends it. For the same reason a thread is preempted only while it holds no monitor.
- **The planted unrecorded refusal stopped counting as caught.** It failed runs under other promises but never under
  `REFUSAL_IS_FINAL` in 200 seeds, so `a31c1aa` gives that name to a refused key whose lookup says `unseen`, which already
  failed as `SAME_OUTCOME`, and seed 3 now shows it. The same runs fail as before, but that left no proof of the check
  that a refused request never lands: with the lookup checks switched off, this bug failed 105 of 200 seeds, 95 as
  `SAME_OUTCOME`, 10 as `PROGRESS` and none by landing. A copy lands only if the reason for the refusal has gone and its
  client has not yet deleted the file. `aRefusalThatLandsIsCaught` scripts that: drop, append, undrop, the same append.

## Registers, picks, runs, delete files and restores

Most pages in `bugs/` are about these, and the simulation had none of them. Testers found those bugs one at a time.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| How does the model know a table? | By the ledger's id for it, and a snapshot by its manifest list | It went by UUID, but copies share one. One snapshot id can land on two parents, in two copies or across a restore |
| Where does the truth come from? | The rows of a replica | It came from a catalog's loads, but a table that has come back is now searched at its first load, which writes |
| When is "done" judged? | At the reply: the branch had the whole run at some position since the request was made | At the log's step is sharper, but a request without a key cannot be matched to its step |
| How are old fixes taken out for CI? | A class loader empties one method | Wrapping the ledger reaches only what is stored. A switch in the product is one more way to break it |
| Uniform random actions? | Themes for each seed, and two compound actions | With themes alone, the undone delete showed in 1 seed of 80. A compaction that waits for deletes made that 6 of 100. The forgetful register went from 0 of 100 to 5 of 28 with "append, expire, register" between a run and its rerun |

### Old bugs, with their fixes taken out

Each with only its own theme, seeds from 1, on a machine whose load average was about 200 on 32 cores. Times include starting
the JVM, which took about 20 s there. The rates are from the commits at which each was tuned.

| Page in `bugs/` | Method emptied | Seeds that found it | First after |
| --- | --- | --- | --- |
| `M3-deletes-undone` | `NeededDeletes.unseenByCompaction` | 4, 31, 32, 42, 60, 65 of 100 | 30 s |
| `G8-runs-lost-by-a-register` | `RunHandover.takeHorizons` | 4, 6, 12, 16, 19 of 28 | 24 s |
| `rerun-on-top-of-its-own-part` | `RunRule.requireNoPart` | 13, 15, 28, 38, 40, 52, 68, 83 of 100 | 30 s |
| `cherry-pick-of-a-forgotten-run` | `RunRule.requireNewPicks`, which is more than that fix | 3, 6, 7, 10 of 10 | 19 s |
| `O2-restore-loses-files` | `BackupHolds.all` | 5, 9, 10, 12 of 12 | 18 s |
| `O1-restore-takes-back-a-table-that-left` | `Departures.mayConcern` | **None** of 80, and none of 100 with a stricter check | |

The last is not in CI. It needs a save, an unregister, a restore, a takeover, an expiry, the end of the hold and a sweep, in that order, and a
run has three bursts. That is a guess at the cause. Whoever replaces the deleter should not count on random runs for departures.

### New bugs

| Bug | Found in | Now |
| --- | --- | --- |
| A Flink commit that was compacted and had expired landed again after a register | 2 of the first 240 seeds | Fixed |
| A cherry-pick whose source had been forgotten doubled the source's run | 1 of those 240 | Fixed: "cannot tell" |
| A pick of a run's last snapshot made the rerun "done", and the first one's rows were lost | 1 of 400, and 2 of 600 under the new rule for runs | Fixed |
| The same after a register, if the first snapshot had expired | 2 of 210 | Fixed |
| A register went by a sink's last checkpoint and not its highest, so a higher one landed twice | 1 of those 210 | Fixed |
| The loser of two undrops was told that nothing had been dropped | 1 of 400 | Fixed |
| A rolled-back run gets "cannot tell" once part of a later run has expired | 2 of 320 | Fixed: a record says that its run has had no part |
| A broken snapshot that no branch has stays if a sink committed before it, and loads name its missing file | 1 of 400 | Fixed. The chain back to a sink's commit stayed by rule, until [its position was copied](archive.md#a-sinks-way-through-broken-snapshots) |

### Where the model was wrong

- A write to a branch that does not exist builds on main, so an append that asserts a removed branch's head lands if main is there.
- A request without a key has a derived one for only a day. After that it can land though it once got a 409, unless its client
  has deleted its files. The model had called that a broken promise, and now checks only that no file is missing.
- A replay may name an old metadata file that is deleted between the catalog's read of it and the reply. The model allows
  that, as it did for lists, only if the file was there when the request was sent.
- Adding a compaction's output again after a rollback doubles rows on any catalog, so jobs add again only original files.
- One real timer, in the old search of restored tables, made 1 seed in 600 fail to replay on a loaded machine.
- One more second between bursts pushed the gap of "just under a day" past the day, and the planted early expiry went unseen for 500 seeds.

**Unexplained:** one batch of 250 seeds with `RUNS,REFS`, on a 2 GB heap and a build between two commits, never ended. It used 20 minutes of CPU, and
gave no thread dump. It may have been a loop or a full heap. A later batch of 400 such seeds ended.

It may have been this. Seed 364 with `MANAGED,REFS,BACKUPS,DELETES`, on `6754631` with `fffdb8f`, also never ended. A commit's draft lacked a census that the table's rows had, so none
was taken, and the commit tried again at once. The draft's ancestry had a hole that the rows did not, which we take for a queue that another node had overtaken. A real node would spin until that queue heard its verdict,
but simulated time stands still while anything runs. Such a try now waits a millisecond, as a superseded one does, and that seed ends. No test of its own holds the race open.
