# A Python write that found nothing to do in an old version succeeded

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** through a held table object, an upsert of a row's old value returned normally though a rival had changed the row. A delete left a row that had been acknowledged before it began.
- **Cause:** PyIceberg asserts a branch only along with a snapshot, and sends nothing without updates.
- **Fix:** each step that reads a branch notes it, and the commit asserts all of those. With no updates, the assertions are checked against a fresh load. An empty commit would do too, but can make a new version.
- **Test:** `test_a_write_that_finds_nothing_to_do_conflicts_if_it_looked_at_an_old_version` in `test_rows.py`, which fails without the fix.
- **Cost:** one load for a write that changes nothing, and a conflict if the branch has moved. Stock PyIceberg sends no request here, so no catalog can help it.
