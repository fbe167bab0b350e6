# An outside check of 0.6.0's rules on tables

A tester, a model that wrote none of the code, read each fix's diff as it landed and tried its likeliest gaps. Everything ran as separate processes on MinIO: one node, or three where it says so,
with Spark (stock and with Waybill's client), Trino, Flink, Iceberg's Java library, PyIceberg and Waybill's package. No node was killed or cut off here.

## Finds

| | What happened | Kind | Outcome |
| --- | --- | --- | --- |
| 1 | Stock Spark set `gc.enabled=false` on a managed table and was told yes. Nothing was stored, and the collector deleted a data file. The library sends only values that differ from those it was shown | Loss, new | Java clients are [shown another spelling](shown-properties.md) |
| 2 | An unpartitioned upsert table took a partition field. The sink's next run doubled a key | Wrong rows | [Refused](bugs/spec-changes-under-a-sink.md) |
| 3 | A writer got 403 for staging a table with the properties that it had been shown | Refusal, new | Fixed |
| 4 | After the refusal's own advice, a tag read an imported column as null. The name mapping is the table's, and not the snapshot's | Wrong rows | [Refused for tags](bugs/definition-changes-how-files-read.md). Plain time travel is a known issue |
| 5 | A column `A` beside a mapped name `a` left Trino unable to read the table | Failed reads | Refused |
| 6 | An undrop beside a later register made two twins, of which neither counted as the copy | Open to a purge, which was not run | Fixed |
| 7 | The check of property names refused the two that Waybill's compaction job writes | Refusal, new | Fixed |
| 8 | Identifier fields alone made a table merge-on-read, which ended its changelog | Failed reads, new | [Fixed](bugs/keyed-table-loses-its-changelog.md) |
| 9 | A Python delete under the number of an overwrite with the same filter was told "done" | Wrong answer | [Fixed](bugs/python-append-under-an-overwrites-number.md) |
| 10 | A static `INSERT OVERWRITE` got 400 after an equality delete without rows and an empty commit | Refusal, new | It was a known issue, and now has an upgrade step |

Finds 1 and 8 ran again without their trigger and on 0.5.0, and showed in neither. Find 2 held without its trigger. The others had no such controls, and 4 to 7 and 10 were each seen once before their fix. All but 10 were tried again on the fixed code.

Three of the five new faults came from properties that are shown and not stored, and a fourth from a list of names. Whoever shows another property should ask what a user who sets that same value expects, and what else reads it.

## What held

| Check | Size | Result |
| --- | --- | --- |
| Random statements, with the rows compared to a model after each: inserts, upserts, updates, deletes, compactions with and without dangling deletes, rewrites of deletes and manifests, rollbacks, expiry, an upgrade to format 3. The second half added windows, branches, overwrites and explicit modes | 28 tables of 30 steps | No wrong row. No UPDATE or DELETE was taken for a MERGE |
| Flink upserting while Spark and Trino update, merge, delete and compact other keys of the same files. Half of the tables were copy-on-write | 8 tables of 22 s | No wrong row. The new refusal of copies struck 4 times, and the engines' own validation far more often |
| The same after the fix of find 8, on tables with only a key, whose sink upserts by a hint | 6 tables of 22 s | No wrong row. The refusal struck 6 times |
| Real MERGEs under `no-merges`, by stock Spark and Trino on formats 2 and 3, and by a writer and an appender with vended keys | | Each withdrew it. A MERGE through Waybill's client did not, nor did Spark's insert-only one |
| Each pair of writes under one number | 64 in Java, 128 in Python | Only find 9, and [the Java case that must stay](bugs/python-append-under-an-overwrites-number.md) |
| A writer in a managed namespace, through Spark and Trino | | Creates, replaces, renames, tags and branches landed. No attempt to loosen took effect, with forged markers either |
| A namespace's setting changed under loads with ETags | Three nodes | Every node showed the change |
| 0.5.0's Java client across shown properties, with retried transactions and replaces | Three nodes | No shown value was stored |
| The advice for dropping a key column, and for a change of spec, with a real sink | Formats 2 and 3 | Both work as written |
| Null, NaN and nested partition values, after a dropped field too | 3 formats by 3 file types | No sound file was refused |
| Trino's column defaults: set, dropped, widened, renamed and replaced | | All landed, with the same values |
| A second location, through Spark, Trino and both Python clients | | Each table lay there or got 400 |
| Trino's unregister and register, twice over | 12 tables | All showed their descent |
| Odd literals in Python's filters | 22 | Each was exact or raised |

## The changed tests

Every existing test that those fixes changed was read. None hides a failure. These assert less than they did:

- `DeleteReachTest` lost three cases in which a sink ran on beside another spec's files. That is the stated price of the rule, and one remains as an expected failure.
- `CopiedRowsTest.aStockClientCopiesTheRowsThatAnEarlierDeleteHasLeft` became an expected failure, and `ClaimedRemovalsTest` has a new one for PyIceberg before 0.9.1. Both are stated costs.
- `KeptDeletesTest.deletesStayInASpecWhoseColumnIsGone` moved from equality deletes to positions, so it no longer covers the former.
- `ForgottenGuardsTest.anAppendWithoutAKeyIsRefusedThoughItsFileHasBeenDeleted` and `MisjudgedRerunsTest.aKeylessAppendThatIsResentADayLaterBringsNoDeletedRowsBack` now pass on the refusal of every keyless append.
- `DeleteReachTest.aSpecChangesFreelyUnderDeletesThatReachEverySpec` was new, and required find 2. It went with the fix.

The differential test's reference lost its record of intact specs together with the catalog. It refuses what the catalog now must, and still compares every answer.

[Two changes to the simulation](bugs/simulation-outlasts-the-file-guard.md) were read too, and their seeds not replayed:

- The planner did ask for more than the file guard's promised day, and no check changed. Its new filter is a little wide, since it also spares a file whose rewrite was planned and never landed.
  It goes by when the append is planned, so one that arrives just after the day could still fail a seed.
- The checker now judges a 422 by whether the table was checked at each position. That is right, and as strict.

## Seen and left

- Trino's `remove_orphan_files` ignores `gc.enabled`. Run on a copy, it deleted the original's newer files. No request comes first, and the manual forbids it in a shared location.
- A table with only a window still drops a stock Java client's `gc.enabled=false`, and an upsert table its `merge-on-read`.
- A writer's request that left main's own retention out removed it. That is [meant](protection.md), and the manual now says so.

## Not tried

- A copy with paths of its own, as from `rewrite_table_path`. By reading, it is shown `gc.enabled=false` needlessly.
- An UPDATE that also drops old position deletes, which may pass for a MERGE.
- A staged snapshot that is published across a change of defaults or of the name mapping.
- DuckDB, Kafka Connect, older Iceberg releases, encrypted tables, and these rules during a rolling upgrade.
