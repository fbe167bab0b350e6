# Three changes were compared with too little

- **Found by** the tester `t3-rebuilds`, a model, and left open in [the last fix](KL9-holes-in-the-steps.md). The fixer `clients`, a model, found the twins in row deltas, Python's overwrite of files and Java's create.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An overwrite or row delta that added files returned normally under the key or number of one that only removed some, and was not applied | A rebuild may leave out a removal, and nothing stated an addition | A step states that it adds rows, and a row delta that it adds any file | `OtherChangesTest.anOverwriteThatAddsFilesAfterOneThatOnlyRemoved` and the next three |
| So did Python's `update_snapshot().overwrite()`, also one that removed another file | It stated only its kind | It states additions, and a removal alone matches only the very snapshot | `test_an_overwrite_of_other_files_is_not_called_done` |
| The rerun of an overwrite raised if its first run had created the table | A create transaction stated no steps, in either client | It does, and so does the table that Python's returns | `aRunThatCreatedItsTableKeepsItsSteps`, `test_the_rerun_of_a_run_that_created_its_table_is_done` and the next |
| Against nodes of a9b2637, Python called any change under a landed number done | Those nodes compare no steps | After a repeat it looks up its key, as Java does. Without an intent there, only an append passes | `test_only_an_appends_repeat_is_taken_on_trust_from_a_node_that_compares_no_steps` |

- **On nodes of a9b2637:** of 12 pairs of a run and a second change, 8 were wrongly called done before, and none after.
- **Cost:** an honest rerun that adds rows throws if its first run added none, as when a copy-on-write DELETE first dropped whole files and then finds part of one. Additions count towards the 64 steps.
  A Python repeat takes one more request, and against a9b2637 the rerun of a delete or overwrite raises.
- **No fix is possible** for an append under the number of an overwrite: it is that overwrite's rerun with the delete left out.
