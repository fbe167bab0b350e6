# A register after a drop with a purge lacks the last appends

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too.
- **Showed:** send three appends to the append endpoint, drop the table with a purge, and at once register the newest file in its folder. That got 200, with none of the three files.
- **Cause:** a purge leaves no last file, and `Dropped.lastToGo` skips a purged table, though it can be undropped for a day.
- **Fix:** the newest file of a table that awaits its purge passes for that table, and the refusal says to undrop. Its earlier files stay free, so that a purged table can be imported again.
- **Test:** `LossyRegisterTest.aFileThatLacksAppendsDoesNotTakeAPurgedTablesPlace`. As first written it was wrong: the first few appends after a load each get a file, so its file lacked none. It now checks that the file is stale.
