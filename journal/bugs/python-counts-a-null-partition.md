# Python counted rows that its read left out

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-nulls-imported-partitions.md).
- **Showed:** over partitions 1, 2 and null, `hr != 1` counted two rows and read one.
- **Cause:** `count` takes a file whole if its partition matches. PyIceberg's test of a partition has null differ from 1, and Arrow's test of a row does not.
- **Fix:** [A correction](../correcting-pyiceberg.md) leaves the filter to the rows if a partition value is null.
- **Cost:** a filtered count reads those files.
- **Left:** stock PyIceberg. Reads keep PyIceberg's treatment of nulls, in which `not in` matches them.
- **Test:** `test_a_count_agrees_with_a_read_of_a_null_partition` in `test_scans.py`.
