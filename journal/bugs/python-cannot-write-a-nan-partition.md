# Python cannot write to a partition of NaN

- **Found by** a model, at 58e5e88c, in a search for wrong results.
- **Showed:** `ZeroDivisionError`, before any commit.
- **Cause:** PyIceberg finds a partition's rows by equality, and so finds none.
- **Open:** no fix was tried. It would replace `_determine_partitions`.
- **Test:** `test_a_partition_may_be_nan` in `test_scans.py`, an expected failure.
