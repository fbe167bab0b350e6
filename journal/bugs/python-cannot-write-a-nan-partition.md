# Python cannot write to a partition of NaN

- **Found by** a model, at 58e5e88c, in a search for wrong results.
- **Showed:** `ZeroDivisionError`, before any commit.
- **Cause:** PyIceberg finds a partition's rows by equality, and so finds none.
- **Fix:** where a partition is a float, the package groups the rows' numbers and takes each group.
- **Test:** `test_a_partition_may_be_nan` in `test_scans.py`.
