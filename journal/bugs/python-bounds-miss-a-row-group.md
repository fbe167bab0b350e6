# Python's bounds left out a row group with a long text

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a scan for `note = 'lost'` missed its row, and Spark's `DELETE ... WHERE note = 'delivered'` emptied the table.
- **Cause:** Arrow writes no bound of over 4 KB. PyIceberg skips that row group, and gives the file the other groups' bounds.
- **Fix:** `files.vet` reads the footer of a file with several row groups, and leaves out its bounds of texts if a group has values without bounds. The catalog [does the same](python-bounds-hide-nans.md) for stock PyIceberg, as `test_stock_bounds_hold_for_a_row_group_with_a_long_text` shows. Files that landed earlier keep their bounds.
- **Test:** `test_bounds_hold_for_a_row_group_with_a_long_text` in `test_rows.py`, which fails without the fix.
- **Cost:** one read of the footer for each file with several row groups, which by default has over a million rows.
