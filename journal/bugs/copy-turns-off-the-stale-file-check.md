# A registered copy turns off the check for a stale file

- **Found by** the tester `v-restore`, a model, on real processes. It is a hole in BR30's fix. 60f72f1d has no such check.
- **Showed:** append once, and register that version's file as a copy. Append three more times, drop the table, and register the same file under its name.
  That got 200, with one of four files. So it did if the copy was purged after the drop.
- **Cause:** `Dropped.lastToGo` returns nothing while a table with that UUID is live, or if the last to go was purged.
- **Open,** rank 2. No fix has been tried.
- **Suggested fix:** also compare the file with the table of that UUID which last had the name being registered.
- **Test:** `LossyRegisterTest.anEarlierFileDoesNotTakeItsTablesPlaceBesideACopy`, expected to fail.
