# Python put a column that the table lacks into another

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-copy-swaps-columns.md).
- **Showed:** another table's `origin` was stored as `destination`, in a table that has no `origin`.
- **Cause:** the first fix dropped field ids only if a name had another id in the target. An unknown name kept its id.
- **Fix:** the ids stay only if each is the one that its name has in the table, or last had. Otherwise names decide, and an unknown one raises `ValueError`.
- **Not chosen:** always dropping the ids, which would refuse rows that were read before a rename.
- **Left:** stock PyIceberg.
- **Test:** `test_a_column_that_the_table_lacks_fills_no_other` in `test_imports.py`.
