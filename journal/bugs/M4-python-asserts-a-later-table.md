# The Python client asserted a later table than its change was planned on

- **Found by** the tester `t3-clients`, a model. The fix for [asserting too little](M4-own-clients-assert-more.md) caused it.
- **Showed:** a new column was planned, a rival added, filled and dropped one, and the table object was refreshed. The commit landed, and the new column showed the dropped one's values.
- **Cause:** the last field id and the refs were read from the table object at the commit. The true assertion also switched off the catalog's own guard.
- **Fix:** `WaybillTransaction` asserts the last field id as of its start, and keeps the assertion that PyIceberg makes for each ref as that step is planned. A change that selects an earlier schema asserts the id too.
- **Test:** `test_a_new_column_asserts_the_table_that_it_was_planned_on`, `test_each_ref_of_a_transaction_is_asserted_as_it_was_planned`.
- **Cost:** a transaction that changes the schema fails if any column was added since it was opened.
