# Repartitioning under a Flink sink doubles keys

- **Found by** the tester `v-files`, a model.
- **Showed:** while a real Flink upsert sink ran, Spark ran `REPLACE TABLE t PARTITIONED BY (region, bucket(2, id)) AS SELECT * FROM t`. The next upsert landed, and its key
  had both the old row and the new. Dropping the only partition field and running a dynamic `INSERT OVERWRITE t SELECT * FROM t` did the same.
- **Cause,** by reading: `DeleteReach.specsLeftBy` records neither move. A snapshot without a parent removes no files, and `carriesRowsOver` is false under `replace-partitions`.
- **Fix:** `DeleteReach` judges the delete as it arrives. An equality delete of a partitioned spec is refused if its bounds overlap those of a live file in a later spec or the default one, unless its own spec is [known to have lost no rows](insert-in-a-later-spec-stops-a-sink.md).
- **Not chosen:** recording these two kinds of move as well. Rows also move by a delete and a later insert, as in PyIceberg's overwrite, and in another catalog or an earlier release. No commit here shows those.
- **Tests:** the four `noDeleteMissesRows…` in `DeleteReachTest`.
  The reference of `DifferentialTest` has the same rule.
- **Cost:** a sink that runs on across a change of spec also stops if its spec has lost rows and another job inserts other keys whose bounds overlap its own. Until it is restarted, each of its commits reads the later specs' data manifests. That was not timed.
- **Left as on any catalog:** a sink of the newest spec misses rows that nobody has rewritten out of an earlier one. Refusing that would stop most sinks on a table that ever changed its spec.
