# Breaking the rules by cause

After 6335daf the commit rules were rewritten by cause: one rule for runs, "cannot tell", transactions with an expiry judged by
what they leave, and other writers' shapes. A tester, a model that wrote none of it, read each diff for what it lets through
or newly refuses, and then ran random transactions against a plain catalog. Reading found most of the bugs. The random runs
found the two that needed a step or a library that the differential test lacked.

## What broke

| Find | Cause | Fix | Test |
| --- | --- | --- | --- |
| **Rows lost.** A rerun rolled back past its first run, appended and expired. It got 200, and main had the rows of neither run | It landed without its changes because its *branch* had the run, though its *base* did not | Only a rerun that builds on its run is undone | `ExpiringRerunsTest.aRerunThatRollsBackPastItsFirstRunIsNotUndone` |
| **A run applied twice.** The rerun of a copy-on-write MERGE with an expiry got 200 | A rerun that kept none of the first run's files landed "in its place". One that has copied those files' rows looks the same | That way to land is removed | `aRerunThatMayHaveCopiedTheFirstsRowsIsNotApplied` |
| **Deleted rows came back.** A list dropped a delete file uncounted, and overstated its data's least sequence number | The delete file was called obsolete by the list's claims | By the numbers measured in the manifests | `LostRowsTest.anOverstatedSequenceNumberDoesNotMakeADeleteFileObsolete` |
| **A false "done".** An expired step deleted a file. Adding its path again got `AlreadyCommittedException` | No manifest was left to show the removal, so the file stayed noted as live | For a day after such a removal, the table's file guard says "cannot tell" | `ExpiringExtrasTest.aFileThatAnExpiredStepRemovedIsNotCalledCommitted` |
| **Main unreadable.** A transaction set statistics and then expired their snapshot, and got 400 | Every statistics file in the request had to exist | Only those that it leaves on the table must | `statisticsThatExpireInTheirOwnTransactionNeedNotExist` |
| **Main unreadable,** with Iceberg 1.10.1 on format 3 | That release leaves row ids out of a manifest that it filters, so old files get new ones. They passed for a lost attempt's | Ids that the transaction's own steps handed out may stay | `aTransactionLandsThoughAnExpiredStepGaveOldFilesNewRowIds` |

Two more were fixed by others at the same time: a run was called done after a cherry-pick without its delete or its middle
snapshot, and the doubtful drop of a branch was refused after an expiry had deleted main's head.

## Options that lost

- **Keeping the landing "in the first run's place".** It is right for a blind overwrite, whose refusal now leaves the table unreadable.
  But no summary or manifest shows that a write was blind. Of 400 random second transactions under a landed number, 147 were undone,
  238 refused and 15 landed so, and in some of those the first run's rows were simply gone. It saved few tables, and its error is silent.
- **Voiding the censuses after an unseen removal.** The file could then be added again at once. But so could one that an
  expired step had compacted, and that doubles rows.

## Open then

Each has a test in `ExpiringExtrasTest`. They had been reasoned out before, and never run. The first and the last were
[closed later](../expiry-in-a-transaction.md#what-stands-in-for-a-deleted-list), and the second is a limit.

| Case | Against a plain catalog |
| --- | --- |
| On a cold node, a base that overstates its total of files gets 409, and main is unreadable | Worse. Those totals are all that refuses a list which does lose files, so no one rule serves both |
| A file that expired steps added and compacted can be added again | The same |
| Deleted rows come back through two expired compactions | The same |

A snapshot whose summary has a `source-snapshot-id` of its writer's own, such as an upstream table's snapshot, passes for the
cherry-pick of an unknown snapshot and is refused for good. That is meant, and the writer must rename the property.

## What held

The random transactions also had schema, spec and sort order changes, the clean-up of expired metadata, staged snapshots and cherry-picks.
A rival appended to main or a branch, staged a snapshot, or changed the schema or a property, before the expiry or between the last load and the commit.

| Where | With | Transactions that matched a plain catalog |
| --- | --- | --- |
| In one process | Rivals, cold nodes, registers and idle days | 438 |
| In one process, after the fix for statistics | A confined writer and statistics, without rivals | 796 |
| Three nodes | Stock Iceberg 1.6.1, 1.9.2 and 1.10.1, rivals, and some commits sent twice | 384 |
| Three nodes, with four kills | Stock 1.10.1 and 1.12.0 in the same way, and Waybill's Java client of today and of 6335daf with early rivals | 375 |

Three differences were no bugs. An old library could roll back further, since `waybill-head` had kept a snapshot. The catalog refused a
second cherry-pick that doubles a file on a plain catalog. And an equality delete in a retried transaction reached the rival's
earlier file here and not there, as the retry's sequence number says that it should.

Both releases of the Java client were sent skipped, repeated and invalid runs on a new and a registered table, and both releases of the
Python client and stock PyIceberg skipped and repeated ones. None called a "cannot tell" done, and no Java client threw a cleanable failure for one.
That of 6335daf cannot read such a key, so it throws `CommitStateUnknownException` or `IllegalArgumentException`. Commits without
a key that were dated an hour or 30 days ahead, or two days back, and sent twice, landed once.

Manifests without ids and appends without a parent were only read, not run again. Confined writers were not run on a secured cluster.
