# A purge gave up beside a table that was no longer unreadable

- **Found by** a model, in process.
- **Showed:** another table's unreadable snapshots expired just before a purge fell due. The purge left all its files for good.
- **Cause:** it went by the last survey of that table, however old.
- **Fix:** a purge gives up only after a survey that began once it was due. It starts one itself, within the surveys' share of time.
- **Test:** `StalledDeletionTest.aPurgeThatFallsDueJustAfterSuchAnExpiryDeletesItsFiles`.
