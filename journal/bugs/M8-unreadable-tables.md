# Commits left a table unreadable

- **Found by** the developers and the tester `leads`, all models.
- **Showed:** Java could not scan a file whose stated size was 9 bytes off, or a tag after a replace narrowed its partition's type (differential seed
  1075). PyIceberg could not load a table with Presto's statistics. A file named `a#2` was read as `a`.
- **Cause:** none of these was checked.
- **Fix:** the check for a file's existence also compares its size, and the catalog writes the manifest with the true one. The others get 400.
- **Test:** `FaultySnapshotsTest`: `aWrongFileSizeIsPutRight`, `aNameThatReadersWouldCutIsRefused`. `StalePlansTest`:
  `aReplaceNarrowsAPartitionsTypeOnlyIfNoRefHasSuchPartitions`. Statistics of an unknown type [now land](../other-writers.md#statistics). `DifferentialTest`, seed 1075.
- **Cost:** a wrong size makes the node finish each check before it builds, until 1,000 have passed. Presto's ANALYZE fails if it writes its own blob
  types. A replace that narrows a partition column must wait until no other ref has such partitions.
- **Left:** time travel by id to a snapshot from before such a replace still fails on a filter, as in any catalog. Refusing that would forbid the
  replace.
