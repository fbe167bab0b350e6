# Python's `add_files` stated a partition that the rows lacked

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** a null region read as `north`. Without bounds, every region read as null.
- **Cause:** PyIceberg goes by the bounds alone.
- **Fix:** [A correction](../correcting-pyiceberg.md) raises `ValueError` unless the column has bounds and no nulls, or only nulls.
- **For stock PyIceberg,** `MisstatedFiles` refuses a file whose count of nulls contradicts its partition. Java's manifests are not judged: a Hive directory's value rightly overrides the file's column.
  See `test_the_catalog_refuses_a_partition_that_a_null_contradicts`.
- **Left:** stock PyIceberg with a NaN beside one value, or without bounds. Nothing in the manifest contradicts those.
- **Test:** `test_add_files_guesses_no_partition` in `test_inherited_bugs.py`.
