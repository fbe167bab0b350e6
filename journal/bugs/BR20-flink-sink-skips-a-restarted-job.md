# Flink's version 2 sink skips the commits of a job that restarts without state

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** a job with a fixed id and `table.exec.iceberg.use-v2-sink=true` ran three times without state. Each run succeeded, and the table had about 10 of 30 rows, with either client.
- **Cause:** the sink finds the earlier run's checkpoint number in the table, and sends nothing up to it.
- **Open,** rank 2. No fix for every table exists in a catalog, by the source of `IcebergCommitter` and `SinkUtil` in Iceberg 1.11.
- **Why:** the sink decides from one load. Take a table whose last commit is checkpoint 5 of job J. A restore of J from checkpoint 5 and a new run of J send the same load, so they get the same answer.
  - If it shows checkpoint 5, the new run drops its first five checkpoints and sends nothing that could be refused.
  - If it hides the number, the restore commits checkpoint 5 again. The catalog would call that done, but the sink first reads its temporary manifests, which it deleted after the first commit. So every restore would fail for good, unless the table forbids its clients to delete. Hiding the number on such tables alone was not tried.
  - Waybill's client sits behind the same `Catalog` interface, and is told neither the job nor whether it has state.
- **The fix is Iceberg's:** the version 1 sink looks for its last commit only when it is restored.
- **Test:** `FlinksFixedJobIdTest`.
