# Python's `add_files` took another table's field ids

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-copy-swaps-columns.md).
- **Showed:** two columns were swapped, and a filter for either value found no row.
- **Cause:** PyIceberg takes a file's bounds by the columns' names, and readers go by the file's ids.
- **Fix:** [A correction](../correcting-pyiceberg.md) raises `ValueError` for such a file, by the rule that writes use for rows.
- **Cost:** one more read of each file's footer.
- **Left:** stock PyIceberg.
- **Test:** `test_add_files_takes_no_other_tables_field_ids` in `test_imports.py`.
