# Python found no rows by an imported partition that it did not select

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-nulls-imported-partitions.md).
- **Showed:** `scan("hr = 7", ("id",))` returned nothing from a file of that partition that lacks the column `hr`.
- **Cause:** only selected columns were filled from the partition, so the filter saw null.
- **Fix:** [A correction](../correcting-pyiceberg.md) supplies every identity source that the file lacks.
- **Left:** stock PyIceberg.
- **Test:** `test_a_scan_filters_by_an_imported_partition_that_it_does_not_select` in `test_imports.py`.
