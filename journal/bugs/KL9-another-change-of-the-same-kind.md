# Another change of the same kind was taken for a rebuild

- **Found by** the tester `clients`, a model.
- **Showed:** under a resumed key, setting property `b` returned normally because setting `a` had landed. So did a delete of other rows under a writer's number.
- **Cause:** the client compared only the table and the operation. The key's record said no more.
- **Fix:** the client hashes each thing that a change asks for, and sends the hashes in `Waybill-Intent`. The record keeps them, and a rebuild must ask for a subset.
  For a writer, the catalog already compared everything but filters and deleted files, so the snapshot's summary carries the hashes of those.
- **Test:** `HonestOutcomesTest.anotherPropertyUnderALandedKeyIsNotCalledDone` and the three after it.
- **Cost:** a commit under the application's own `Commit` has a record that is longer by 8 bytes a hash, and one more. A rerun that comes to another value, such as a
  counter or a time in a property, now throws `AlreadyCommittedException`. That exception is true of both cases, and tells nobody to write again.
- **Rejected:** one hash of the whole change, since a rerun skips the steps that it finds done. Looking at the table instead, since a later commit may have set the property again.
- **No fix possible for other files.** A rebuild may add new files, and a copy-on-write rerun replaces other files than its first run. So a second append, overwrite or rewrite under
  one key sends what an honest rerun would, and the promise is that this returns the first receipt.
- **Its own bugs,** found by the tester `t2-rebuilds`, a model, and fixed: honest reruns threw for a set's order in a filter, a tag on their new snapshot, over 64 settings, and a built
  expiry (`aRebuildMayWordItsChangeAnotherWay`).
- **Open,** from the same tester: the order of sort fields, a built request's deleted files and tag targets, and a step that only replaces files or partitions are not compared.
- **Not compared:** changes with over 64 settings, keys that an earlier client used, and a writer's removals once its snapshot has expired, or if its first run named none.

## The rest of it

- **Showed:** all that is listed as open or not compared above returned normally and was not applied, and so did an overwrite under an append's number, in Python too.
  The key of a writer's other change said `COMMITTED`.
- **Cause:** the hashes described some arguments and no steps. A writer's were compared by the client, and only if the first run had left some in a retained snapshot.
- **Fix:** one rule: a rebuild makes the landed change's steps, in order, and may leave some out. Each step has a digest (`StepDigests`), and over 64 have one for all.
  A writer's snapshots state its writes in `waybill.writer-steps`. The catalog keeps their hashes among the run's extras, and answers 422 to a repeat with another (`WriterSteps`).
  The Python client states them too.
- **Test:** `OtherChangesTest`, all 17 of which failed before; `HonestOutcomesTest.anOverwriteOfAllRowsUnderAnAppendsNumberIsNotCalledDone`; `test_another_change_under_a_landed_number_is_not_called_done` and the next.
- **Cost:** a writer's snapshot has one more summary property, and a run that is no single append keeps 8 bytes a step, and 8 more. These honest reruns now throw
  `AlreadyCommittedException`, with the receipt: one that uses another kind of update, such as an append for a row delta; part of a change with over 64 steps; and any but a plain
  append whose first run came from an earlier client, or whose record has lapsed.
- **Changed tests:** two in `SavedKeysTest` swapped an append for a row delta in the rebuild, and now keep the kind. `aRebuildMayWordItsChangeAnotherWay` left out 69 of 70 properties,
  which passed only because nothing was compared.
- **No fix is possible** where the other change's request is one that an honest rerun sends. A stock PyIceberg overwrite of an empty table is an append, and its rerun a delete and an
  append, exactly like an overwrite under an append's number. A built request holds no filter. The manual lists these.
- **Not built:** refusing an append under a number whose record has lapsed. It would stop an append under a delete's number, a day after that snapshot expired, and also every late rerun of an append.
