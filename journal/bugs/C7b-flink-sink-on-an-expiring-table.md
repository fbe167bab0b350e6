# Flink's sink failed on a table with a long history and expiry on

- **Found by** the tester `t-clients2`, a model. The fix for C7 caused it.
- **Showed:** `INSERT INTO` ended in `LateHistory.LostException` at its first checkpoint, with 0 of 45 rows, and again after each restart.
- **Cause:** a load left the history for later even if the version had no metadata file. After an expiry nothing held that history.
  Flink loads the table when the job starts, and asks for its whole metadata at the first checkpoint.
- **First fix, undone:** fetch the history at once if the version has no file. The tester `t-late1`, a model, showed that an appender then downloads a hot
  table's whole history at each load, and runs out of memory.
- **Fix:** `operations().current()` moves the table object to the latest version when its own can no longer be shown whole.
- **Test:** `LongHistoryTest.theOperationsOfAVersionFromBeforeAnExpiryMoveOnToTheLatest`.
- **Cost:** in that one case a table object changes its version without a refresh.
