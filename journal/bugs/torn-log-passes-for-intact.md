# A log without `CURRENT` passed for intact

- **Found by** the tester `v2-return`, a model, on real processes. It came with [the fix of BR50](BR50-failed-write-taken-for-damage.md), and was never released.
- **Showed:** a node whose `raft/log/CURRENT` was missing called its log intact and exited. It should have set its data aside and copied from the leader.
- **Cause:** RocksDB's failed open had written a new `CURRENT` for an empty database, and the check then verified that one.
- **Fix:** `DiskLog` calls a log intact only if the file was there before the open.
- **Test:** `TroubledStartsTest.aLogThatHasLostTheNameOfItsManifestIsSetAside`.
