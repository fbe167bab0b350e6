# Mending a history made a cherry-picked snapshot look abandoned

- **Found by** the tester `t4-files`, a model. It was new with [the mending](D7-older-snapshots-name-deleted-files.md).
- **Showed:** a register expired a cherry-pick whose list was gone, and kept the staged snapshot. Iceberg 1.9.2's expiry then deleted that one's live file.
- **Cause:** only the pick's `source-snapshot-id` tells that library that the staged files are on main. `BrokenSnapshots` followed only parents.
- **Fix:** a broken snapshot also stays if its source does.
- **Test:** `MendedPicksTest`.
- **Cost:** such a snapshot stays, though it cannot be read.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
