# A table whose files came back after the takeover was never mended

- **Found by** the tester `t4-restores`, a model.
- **Showed:** loads named a missing metadata file, and snapshots without lists.
- **Cause:** it was recorded as mended when it had only been skipped.
- **Fix:** it is not recorded until it has its current snapshot.
- **Test:** `RestoredHeadsTest.aTableWhoseFilesComeBackAfterTheTakeoverIsMendedThen`.
- **Cost:** each round of mending looks at such a table's current snapshot again, within the round's time, until it is repaired or dropped.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
