# A Python upsert compared its rows with old columns

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** after a column was dropped and added again, an upsert that filled it reported no updates, and the column stayed null.
- **Cause:** PyIceberg's upsert scans its branch by the head snapshot's schema, and matches columns by name.
- **Fix:** while a step reads, the transaction shows each head with the current schema.
- **Test:** `test_an_upsert_compares_with_the_current_columns` in `test_rows.py`, which fails without the fix.
- **Cost:** none that was measured.
- **Left:** stock PyIceberg sends no request here. Only a load that gave the head the current schema's id would steer it, and that would show every reader of that snapshot the wrong columns. This was not built.
