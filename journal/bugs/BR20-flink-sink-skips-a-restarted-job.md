# Flink's version 2 sink skips the commits of a job that restarts without state

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** a job with a fixed id and `table.exec.iceberg.use-v2-sink=true` ran three times without state. Each run succeeded, and the table had about 10 of 30 rows, with either client.
- **Cause:** the sink finds the earlier run's checkpoint number in the table, and sends nothing up to it.
- **Open,** rank 2.
- **Suggested fix, untried:** none is known in the catalog, which sees only a load.
- **Test:** `FlinksFixedJobIdTest`.
