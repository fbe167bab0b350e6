# A Python dynamic overwrite deletes the wrong partition

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a table is partitioned by `origin.country`, and also has a column `country`. An overwrite of NL kept NL's old row, and deleted one of DE.
- **Cause:** PyIceberg's `_build_partition_predicate` uses the source field's short name.
- **Fix:** the package's transaction builds that filter from full names.
- **Test:** `test_a_dynamic_overwrite_replaces_the_partition_of_a_nested_field` in `test_inherited_bugs.py`.
