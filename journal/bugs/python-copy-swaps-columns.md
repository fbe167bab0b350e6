# Rows that Python copied between tables landed in the wrong columns

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** origin and destination were swapped, in rows from another table's batch reader.
- **Cause:** those rows carry their table's field ids, and PyIceberg then ignores names.
- **Fix:** if a name has another id in the target, the ids are dropped and the names decide.
- **Left:** stock PyIceberg.
- **Test:** `test_another_tables_rows_land_in_the_columns_of_their_names` in `test_inherited_bugs.py`.
