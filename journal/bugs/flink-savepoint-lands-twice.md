# A Flink savepoint's files land twice

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** real Flink writes two rows to a managed table, takes a savepoint, commits at the next checkpoint and is cancelled. The rows are deleted and old snapshots expire. A restore from the savepoint brought them back, with either client.
  If they are not deleted, the restore fails with `AlreadyCommittedException`. A stop with a savepoint is right.
- **Cause:** a savepoint's files land under the next checkpoint's number, and a restore sends them under the savepoint's. `SinkCheckpoints.flinkRun` hashes the number with the files, so the run looks new.
- **Open,** rank 2.
- **Suggested fix, untried:** below a sink's highest checkpoint, call a commit new only if its files are known to be new.
- **Test:** `MisjudgedRerunsTest.aRestoreFromASavepointBringsNoDeletedRowsBack`, which sends the sink's commits without Flink.
