# A delete under an append's number is told "done"

- **Found by** the tester `v2-reruns`, a model, at 58e5e88c.
- **Showed:** with stock PyIceberg, three changes got success and were dropped: a copy-on-write delete of a row that the landed append added, an append under a delete's number, and an overwrite that matches no rows under another overwrite's number.
- **Cause:** `Repeats` compared only removals, and no operations.
- **Fix:** `RunFiles` records whether any of a run's snapshots is an append. A repeat that differs in that gets "cannot tell", unless it changes no file.
- **Rejected:** recording whether the run added files, since a copy-on-write delete adds some too.
- **Cost:** 8 bytes for each retained snapshot of a run. A stock MERGE that only inserted gets 422 if its rerun updates those rows. A run from an earlier release is not compared.
- **The third case** is a bare append after a run that removed and appended. [A later rule](overwrite-under-an-appends-number-is-told-done.md) refuses it.
- **Test:** `StockRerunsTest`: `aDeleteIsNoRerunOfAnAppend` and `anAppendIsNoRerunOfADelete`.
