# Python's writes turn null lists and maps of structs into empty ones

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** Spark wrote two rows with a null list and a null map of structs. Python deleted one, and Spark read `[]` and `{}` in the other. An append does the same to its own nulls.
- **Cause:** by inference, PyIceberg's `ArrowProjectionVisitor` rebuilds such arrays without their null mask.
- **Fix:** [A correction](../correcting-pyiceberg.md) rebuilds each list and map with its nulls, in reads and writes.
- **Test:** `test_a_null_collection_of_structs_is_written_as_null` in `test_inherited_bugs.py`.
