# BR4: A compaction moved rows out of the reach of a sink's deletes

- **Found by** two testers, both models, one of them with a real Flink sink.
- **Showed:** a table gained a partition field while its sink ran on. After our compaction job, a deleted row was back and an upserted one was there twice.
  Upserts that came after the job doubled their rows too.
- **Cause:** an equality delete of a partitioned spec reaches only files of that spec. A sink keeps the spec that it began with, and Iceberg's
  action writes the newest. Iceberg's validation, and so ours, assumed that an output with an old sequence number meets all later equality deletes.
- **Fix:** the job keeps each file's spec. For every other writer, `DeleteReach` judges the snapshot on the parent that it lands on:
  - A compaction may not move rows out of a spec that has had an equality delete since its start.
  - Any rewrite that does move rows leaves a row for that spec. From then on, an equality delete of that spec is refused if its bounds overlap those
    of a live file in another. It lands once those files have been rewritten into its spec.
- **Options:**

  | Option | Verdict |
  | --- | --- |
  | Only check the compaction | Misses the upsert that comes after it |
  | Refuse every move out of a spec that has equality deletes | Bans the one right way to change such a table's spec: stop the sink, change it, rewrite all, start the sink |
  | Refuse every equality delete that overlaps a file of another spec | Stops two sinks of different keys and specs, which work today |
  | Find the move in the snapshot that added each live file | Built first, and dropped. A second compaction or an expiry erased the evidence |

- **Tests:** `DeleteReachTest`, `CompactionAcrossSpecsTest` on real Spark, and `RealRowsTest`. The reference of `DifferentialTest` landed such a delete
  in seed 7, so it now has the same rule, written over Iceberg's readers.
- **Cost:** a sink that is idle during a stock rewrite across specs, or that a copy-on-write statement overtakes, stops at its first delete of a moved row.
  Until then each of its commits reads the other specs' data manifests. The job no longer moves old files to a new spec. Nothing was timed.
  The store gains one kind of row, which a node of the last release ignores.
- **Moves that left no row,** as before a register, are closed by [a rule for later specs](repartition-moves-rows-from-their-sink.md).
- **Left:** encrypted snapshots cannot be read, and a transaction that has
  already deleted its expired files is not checked, since a refusal would break its table.
- **A hole in the first fix,** found by its tester, a model, with real Flink and Spark: a merge-on-read UPDATE moves a row to the newest spec and removes no file, so the sink's next upsert doubled the key.
  A position delete in one spec beside new rows in another now counts as a move. `aMergeOnReadUpdateMovesRowsToo` failed before.
