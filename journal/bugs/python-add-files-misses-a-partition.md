# Python's `add_files` overlooked a NaN or a long text in a partition column

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-add-files-guesses-a-partition.md).
- **Showed:** a file with `a` in one row group and a text of 5,000 characters in another was committed to partition `a`. A NaN beside a number went to the number's partition.
- **Cause:** the partition comes from bounds, which leave out NaNs and texts of over 4 KB.
- **Fix:** [A correction](../correcting-pyiceberg.md) checks the rows of a floating-point, text or binary source, and raises `ValueError` if one belongs elsewhere.
- **Not chosen:** refusing by the footer, which counts no NaNs.
- **Cost:** `add_files` reads those columns.
- **Left:** stock PyIceberg.
- **Test:** `test_add_files_sees_partitions_that_bounds_leave_out` in `test_imports.py`.
