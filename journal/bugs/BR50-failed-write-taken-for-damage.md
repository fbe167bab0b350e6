# BR50: a failed write at a start is taken for damage

**Found by** a model, testing disk faults at 60f72f1d.

**How it showed.** A quota refused a write while a voter opened its Raft log. The node called the log damaged, moved its intact data to `damaged-*`, and began a copy from the leader
onto the same full disk. One I/O error does the same. Nothing was lost, but the cluster was a replica short.

**Cause.** JRaft's `RocksDBLogStorage.init` turns every exception into `false`, and `Engine.start` calls that damage. `DiskTrouble.of` then has only the free space to go by, which a quota does not lower.

**Fix.** After such a failure `DiskLog` opens the log read-only and verifies its checksums. If that passes, the node exits and moves nothing. It costs one read of the log, only then.

**Test.** `TroubledStartsTest.aWriteThatFailsWhileTheLogOpensSetsNothingAside`. A directory in place of RocksDB's lock file gives the I/O error. The tester's case with a quota was run again on real nodes, and holds.
