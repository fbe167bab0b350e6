# A Python scan filters by one schema and shows another

- **Found by** a model, as a tester.
- **Showed:** after two columns swapped names, `a = 10` on a snapshot behind a window gave the row with 20. After `v` was dropped and added again, `v is null` on a branch gave a row with 7.
- **Cause:** a scan chooses its filter's columns as it is built, and the hidden snapshot was put in afterwards. A branch was filtered by today's schema, but shown by that of its last commit.
- **Fix:** `WaybillTable.scan` builds the scan again with the hidden snapshot. A branch shows today's columns, as in Spark. That also replaces the upsert's own correction for the same mistake.
- **Tests:** `test_a_hidden_snapshot_is_filtered_by_its_own_columns` and `test_a_branch_shows_the_current_columns`.
