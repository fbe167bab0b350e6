# Python's `add_files` refuses a partition by a nested column

- **Found by** a model, at 58e5e88c, in a search for wrong results.
- **Showed:** `ValueError` for a file with one value in that column.
- **Cause:** PyIceberg keeps no bounds of nested columns, and the package [guesses no partition](python-add-files-guesses-a-partition.md) without them.
- **Fix:** the partition comes from the column's rows, which were already read for texts and floats.
- **Test:** `test_add_files_sees_partitions_that_bounds_leave_out` in `test_imports.py`, and `test_add_files_gives_a_nested_column_the_partition_that_an_append_does`.
