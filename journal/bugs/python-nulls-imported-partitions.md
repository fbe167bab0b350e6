# Python read an imported partition value of 0 as null

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** a delete nulled that column in the rows that it kept, and an upsert doubled its key.
- **Cause:** PyIceberg tests the value's truth, in two places.
- **Fix:** [A correction](../correcting-pyiceberg.md) replaces both.
- **Left:** stock PyIceberg.
- **Test:** `test_an_imported_partition_of_zero_is_not_null` in `test_inherited_bugs.py`.
