# A Python upsert that started a branch dropped rows

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** a row that main had already was missing from the new branch.
- **Cause:** PyIceberg compares with main, though the branch starts empty.
- **Fix:** a step on a missing branch is shown no current snapshot.
- **Left:** stock PyIceberg.
- **Test:** `test_an_upsert_that_starts_a_branch_writes_all_its_rows` in `test_inherited_bugs.py`.
