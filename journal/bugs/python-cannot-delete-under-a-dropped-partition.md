# Python cannot delete from a file whose partition column was dropped

- **Found by** a model, at 58e5e88c, in a search for wrong results.
- **Showed:** `TypeError: scale does not match unknown`, before any commit.
- **Cause:** PyIceberg types an old spec's partitions by the current schema when it writes a manifest.
- **Fix:** a transaction's old specs take a dropped source's type from the last schema that had it (`old_specs.py`). The delete still raises if no such schema is left.
- **Test:** `test_a_delete_rewrites_a_file_whose_partition_column_was_dropped` in `test_scans.py`.
