# Validated commits

At 6335daf an 11 s Spark MERGE into one partition failed after 52 s beside 60 appends a second to another, through our own
client. Iceberg validates in the client, by reading the manifest list of every snapshot since the one that the query read. That
never catches up with a hot table, and the head that it reaches is stale when the commit arrives.

Commit 40147dd solved this on a commit path that was set aside ([checks-on-the-owner.md](set-aside/checks-on-the-owner.md),
[client-checks.md](set-aside/client-checks.md)). Its table of rules, its filters and its test of which deletes reach a file are
ported. The request, the search and the removal are new.

## What the request holds

| Option | Outcome |
| --- | --- |
| Files and checks, with the catalog writing all manifests, as in 40147dd | Not built. It would be a second way in, and every check of manifests, confinement, files and runs would need proving on it again |
| A snapshot built on the head, with the starting snapshot among its checks | Not built. A node of 6335daf ignores the field, and would land it unchecked whenever the head had not moved. A header cannot stop that, since the node that receives a request may be new and the owner old |
| A snapshot built on the starting snapshot | Not built. It is safe on any catalog, but Iceberg would judge filters and missing files on an old list, and the manifests that it replaces would be long merged |
| A snapshot built on the head, that **asserts the starting snapshot** | Chosen |

So the assertion means "I have validated up to here", and the checks need no starting snapshot. A catalog that ignores them finds the
assertion false and says 409. There is no new row, problem or forwarding format. The commit is a standard one, and so passes every guard that those do.

The price is a load and a manifest list in the client, which 40147dd saved. Against an old owner the first try is lost whenever
the head has moved, so a table with no retries validates in the client from the start.

## Two kinds of rule

Iceberg's retry both validates and builds again. The owner cannot build again, and only moves the files that the writer added and removed.
So besides the rules that refuse for good, there are rules that say the snapshot is out of date: a new file among rows that are replaced by
filter, or a new vector for a file that goes. Those, and every doubt, are a 409, after which Iceberg's own code decides. That
removed 40147dd's `Removal` and its copy of Iceberg's rules for dropping delete files. An overwrite by filter of the very partition
that takes the appends still needs a turn.

## No read for each snapshot

| Option | Outcome |
| --- | --- |
| Keep each snapshot's own manifests in memory, as in 40147dd | Not built. Kept for all tables, 4,000 appends a second push them out. Kept on demand, the first MERGE and each new owner read a list for every snapshot |
| A row for each snapshot with its partition ranges | Not built. It costs every append, old nodes would not write it, and ranges do not answer a filter on statistics |
| Search the state and not the history | Chosen |

A file that was added since the start is live in the head, or marked as deleted by a later snapshot, and its entry says who added it. So
the owner reads the head's newer manifests, which merging keeps to a few dozen, and the lists of those snapshots that removed files.
`ValidatedCommitsTest` passes 3,000 appends on an owner with an empty cache, and requires fewer than 300 reads of any kind.

- The rows of every passed snapshot are still read, from the ledger and outside the lock.
- A row delta that replaces a vector removes a file, so passing it costs one read. A table with 30 of those a second makes a ten-minute MERGE read 18,000
  lists, 64 at a time. That was not measured. Later commits [share what was read](soak.md).
- Format 1 has no sequence numbers, so a deleted entry does not say who added it. One that matches is a doubt.

Under the lock only what landed since the search is left. If a manifest of that is not in memory, the build
[gives up the lock](building-without-waiting.md) to read it. Eight such builds are a 409, which earns a turn.

## Wrong guesses

- The first differential test let the reference commit after all rivals, on the guess that a retry equals a first try on the
  newer head. It does not. An overwrite by filter remembers the files that its first try removed, and fails if one has gone. The reference now meets
  the late rivals between its build and its request, as our client does.
- The client first used Iceberg's `JsonUtil`, whose Jackson is shaded in an engine's runtime jar.
- The checker of the fault tests took every 400 for a false refusal. It now accepts one from a commit with checks, if it names a snapshot after the asserted one.
- Two tests of withdrawn keys made an overwrite lose to an empty append. It now lands, so they use a custom validator to keep it strict.
- Keeping every copied manifest in memory, for any rebase, changed the order of reads in the simulation. Seed 100 then met a case in the
  rule for runs, with no checks in it: the rerun of a one-snapshot run got "cannot tell" where the checker wants "done", after its snapshot and that of
  the writer's next run, which also moved the branch, had expired. The answer is safe. Only validated commits keep their copies now,
  so other commits run as before. To see it again, make the `contents.put` in `ManifestRebaser.copy` unconditional. In that seed the run had been rolled back and cherry-picked.
  `HalfRunsTest.aRunOfOneSnapshotThatWasPickedIsDoneThoughItsParentHadExpired` shows one way to that answer, which is [now closed](one-rule-for-runs.md#picks-that-an-earlier-release-recorded); whether it was the seed's is not established.

## Measured

`ValidatedRacesTest` with 30 seeds for each format, of which half change the spec or schema, agreed with Iceberg's own retry on every verdict and row.
These are the races in which rivals landed while the request was held. The rivals work on the same few files, so conflicts are common.

| Format | Landed at once | Refused by the owner | Landed by a retry | Refused by a retry |
| --- | --- | --- | --- | --- |
| 1 | 128 | 69 | 54 | 30 |
| 2 | 167 | 132 | 34 | 11 |
| 3 | 125 | 117 | 34 | 7 |

`BusyMergesTest` runs Spark's serializable MERGE beside 60 appends a second. One run with fast blobs, on 32 cores that other work kept at a
load of about 100: two copy-on-write MERGEs took 23 s beside 1,267 appends, and two merge-on-read ones 5 s beside 301. Each landed at its first request. The appends'
p99 was 994 and 191 ms, with nothing to compare it to.

## Ten minutes, and thirty

The test now holds each MERGE at a gate, once it has chosen its snapshot. With `-Dmerges.seconds=600 -Dmerges.slow-blobs=true`, each landed at its first request. A second MERGE, whose partition got one append halfway,
was refused at its first, with that file's name. We had expected to find limits, and changed nothing. These are single runs of `ed105c93`, whose nodes had 1 GB and only the quick compiler, on 20 cores at a load average of 30 to 150.

| Table | Appends passed | Request that landed, and was refused | Append p99 before | Worst 5 s while it landed, and was refused | Median 5 s while held | 5 s windows over 1.5 times, while held |
| --- | --- | --- | --- | --- | --- | --- |
| Plain, copy-on-write, format 2 | 37,137 | 7.1, 6.3 s | 243 ms | 240, **439** ms | 183 ms | 15 of 124 |
| Managed with a window of 100, merge-on-read, format 3 | 37,015 | 2.7, 3.2 s | 225 ms | 244, 214 ms | 182 ms | 17 of 124 |
| Managed likewise, copy-on-write, format 2, for 30 minutes | 109,143 | 8.1, 8.7 s | 269 ms | 235, 182 ms | 163 ms | 9 of 364 |

A held MERGE sends nothing, so we put those slow windows, of up to 1.7 s, down to the machine. The first two runs went at once on separate clusters, and 14 of their slow windows were the same.
The 439 ms also came as the other cluster had 494. No run had quiet cores, so "the usual p99 in every window" is shown only for the landing.

An hour's MERGE would outlast the client's timeout of 10 s on such nodes. By the code its resend waits for the first sending, which goes on. That was not run.

## An attempt to break it

A model that wrote none of this read the rules against Iceberg's source, and found no commit that lands where Iceberg's retry would refuse it.

| Suspicion | What happened |
| --- | --- |
| A rollback to the starting snapshot makes the assertion true again, so the commit lands unchecked on its discarded parent | 409, because a snapshot's parent must be the head. That holds without the checks too. `SentChecksTest` |
| A cherry-pick adds a file that was staged before the start | 400. `SentChecksTest` |
| A value changes in JSON, or decodes to a class that Iceberg's test of ranges silently rejects | Right verdicts for 16 values, such as NaN, -0.0, null, UUID and fixed, by filter and by partition. Also after a column was widened and renamed. `CheckedLiteralsTest` |
| A row delta that is built again conflicts with its own first landing, and a 400 makes its client delete a live delete file | No 400, and it lands once. `ValidatedCommitsTest` |
| Two vectors for one file, with no option set | 400. `ValidatedCommitsTest` |
| A resend is checked against its own snapshot after all nodes are killed | It got its original outcome. Tried once, and no test is kept |

For 60 s on three nodes, pairs of writers raised counters in four tables of format 3, by overwrite, by vector and by partition overwrite.
Appends, compactions and expiries ran beside them, and one node was killed halfway. Of those updates 5,450 landed, the owner refused 5,322
and the client 46. Every counter equalled its acknowledgements. Equality deletes, `REPLACE TABLE` and the reuse of a search on another head were only read.

The fault tests' checker did not prove that a 400 had a real cause. It accepted any snapshot after the asserted one, so an owner that refused
every overtaken overwrite would have passed. It now requires a request for that snapshot, or for that file, which changed the same partition, was sent in time and was not refused.
Partitions are read from what clients sent. It still never asks the cause of a 409, and `ValidatedRacesTest` is what compares verdicts.

## Not done

Transactions, and so Trino, stay strict. So does a Flink upsert that has a custom validator. Compactions got checks [later](rebase-by-default.md#compactions-through-our-client). The simulation sends no checks, though
the fault tests' overwrites through our client do.

## A conflict on an old table was "cannot tell"

The first benchmark of everything together, at 0.4 of the peak with slow blobs, counted 3, 7 and 5 of the Java client's overwrites as given up, each with
`CannotTellException`. 6335daf had none. Two rules that were built side by side meet here: a failed validation is a 400, and on a table that is registered or over
a day old a 400 for a commit with files becomes "cannot tell". The tests of validation all used new tables.
That was safe, but a job that retries on `ValidationException` no longer did.

| Option | Outcome |
| --- | --- |
| The client throws a `ValidationException` that cleans nothing up | Not possible. That class is a `CleanableFailure`, on which Spark deletes its data files |
| Answer 409 on old tables, and let the client validate | Not built. It ends in the same clean-up, after the slow validation that this feature removes |
| Judge the files exactly as a 409's | Not enough. A 409 lets a writer keep a file that it removes and adds again, since it will retry. This refusal is final |
| Require that no note knows a file, and that the branch's census lacks it | Chosen. It is stricter than the 409 that 6335daf gave, and costs no read that the commit had not made |

That did not see a file which only another ref had held for over a day. `ValidatedCommitsTest` showed a 400 for the file of a tag, and of a branch.
So the census now suffices only where the branch is the table's one ref, and an old table with more says "cannot tell". A census of every ref had
[failed before](refusals-and-live-files.md). The price is that a conflict on such a table is no `ValidationException`, and leaves its files as orphans.
As after a 409, a file that only an old or a staged snapshot has had for over a day is still not seen.
