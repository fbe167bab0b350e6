# A register after a drop with a purge lacks the last appends

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too.
- **Showed:** send three appends to the append endpoint, drop the table with a purge, and at once register the newest file in its folder. That got 200, with none of the three files.
- **Cause:** a purge leaves no last file, and `Dropped.lastToGo` skips a purged table, though it can be undropped for a day.
- **Open,** rank 2. No fix has been tried.
- **Suggested fix:** apply `isLastBeforeAGap` to dropped tables too, and tell the caller to undrop.
- **Test:** `LossyRegisterTest.aFileThatLacksAppendsDoesNotTakeAPurgedTablesPlace`, expected to fail.
