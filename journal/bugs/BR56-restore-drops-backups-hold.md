# A restore to before a backup dropped that backup's hold

- **Found by** the tester of the operator's tools, a model.
- **Showed:** an operator saved a backup as a way back, and restored to an earlier time. Minutes later the new cluster deleted a file that the backup named.
- **Cause:** holds were only rows, which a restore takes back.
- **Fix:** a save first writes its hold to the warehouse (`HoldMarks`). A cluster that takes over or comes back adopts each, from the time at which the two histories part. See [the design](../clusters-in-turn.md).
- **Test:** `InheritedHoldsTest`, `RandomSuccessionsTest`.
- **Cost:** a save waits for one more write, and has a caveat if that fails. A restored cluster keeps files until the inherited holds end: 49 hours at most, or an hour after its own next save. Nothing was measured.
