# Holes in the comparison of steps

- **Found by** the tester `t3-rebuilds`, a model, in [the fix for KL9](KL9-another-change-of-the-same-kind.md). Those marked "new" came with that fix.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A Python run that found nothing to change was not recorded, so its rerun deleted later rows | PyIceberg made no snapshot | It adds an empty one | `test_a_run_that_found_nothing_to_change_stops_its_rerun` |
| New: a Python upsert's rerun raised | Its filter depends on what it finds | An upsert is one step | `test_an_upsert_is_one_step_whatever_it_finds` |
| New: a picked run's rerun threw. An append under its number returned normally | The pick took its source's runs without their steps | It takes both | `OtherChangesTest.aRunKeepsItsStepsThroughACherryPick` |
| New: against nodes of a9b2637, another delete returned normally | They compare no steps, and the client no longer did | A repeat that shows no intent counts as one append | `aRepeatIsNotTakenOnTrustFromANodeThatComparesNoSteps` |
| An overwrite without a filter passed for one with it | A rebuild could leave the filter out | It is part of the write's digest | `anOverwriteWithoutTheFilter` |
| One step's removal passed for another's | Its digest named no branch | It does | `aDeleteThatWasMadeOnAnotherBranch` |
| Python's `delete_by_predicate` stated no filter | Only `delete` did | Only the very snapshot matches | `test_a_delete_by_predicate_of_other_files_is_not_called_done` |
| New: a writer's rerun that left out a write threw | Every write was numbered by those before it | Only those that remove rows are | `aRerunMayLeaveOutAWrite` |
| New: the rerun of Spark's copy-on-write UPDATE threw | Its empty set of files counted as a removal | Each file counts | `aRerunMayFindNoFilesToReplace` |
| A transaction's rerun was cleanable if its run was only staged, or its first branch had been reset | The run was looked for only on refs, and only where the steps so far went | Until the commit, it is looked for on every branch, and among snapshots that main never had | `RunsElsewhereTest` |

- **Cost:** a cleanable failure in a step of a writer's transaction takes a write for each branch. A Python run that changes nothing is now a commit, and can lose a race. Until its table's owner is upgraded, a writer's rerun of anything but one append throws `AlreadyCommittedException`.
- **Left:** an overwrite that replaces files passes for the rebuild of one that only removed some. A first run inside PyIceberg's `create_table_transaction` states no steps, so an overwrite under its number raises. The new Python client has no check of its own against nodes of a9b2637.
