# Python's `add_files` refuses a partition by a nested column

- **Found by** a model, at 58e5e88c, in a search for wrong results.
- **Showed:** `ValueError` for a file with one value in that column.
- **Cause:** PyIceberg keeps no bounds of nested columns, and the package [guesses no partition](python-add-files-guesses-a-partition.md) without them.
- **Open:** no fix was tried. The partition could come from the rows.
- **Test:** `test_add_files_sees_partitions_that_bounds_leave_out` in `test_imports.py`, an expected failure for `leg.key`.
