# A registered copy turns off the check for a stale file

- **Found by** the tester `v-restore`, a model, on real processes. It is a hole in BR30's fix. 60f72f1d has no such check.
- **Showed:** append once, and register that version's file as a copy. Append three more times, drop the table, and register the same file under its name.
  That got 200, with one of four files. So it did if the copy was purged after the drop.
- **Cause:** `Dropped.lastToGo` returns nothing while a table with that UUID is live, or if the last to go was purged.
- **Fix:** a file also takes the place of the table with its UUID that last had the name.
- **Test:** `LossyRegisterTest.anEarlierFileDoesNotTakeItsTablesPlaceBesideACopy`.
- **Cost:** to give a fork the name of its dropped original takes `accept-loss=true`.
