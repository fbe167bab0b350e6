# BR50: a failed write at a start is taken for damage

**Open,** rank 2.

**Found by** a model, testing disk faults at 60f72f1d.

**How it showed.** A quota refused a write while a voter opened its Raft log. The node called the log damaged, moved its intact data to `damaged-*`, and began a copy from the leader
onto the same full disk. One I/O error does the same. Nothing was lost, but the cluster was a replica short.

**Cause.** JRaft's `RocksDBLogStorage.init` turns every exception into `false`, and `Engine.start` calls that damage. `DiskTrouble.of` then has only the free space to go by, which a quota does not lower.

**Suggested fix, not tried.** After such a failure, open the log read-only. Repair it only if that reports corruption or a missing file, and otherwise exit.

**Test.** `TroubledStartsTest.aWriteThatFailsWhileTheLogOpensSetsNothingAside`. A directory in place of RocksDB's lock file gives the I/O error.
