# Repartitioning under a Flink sink doubles keys

- **Found by** the tester `v-files`, a model.
- **Showed:** while a real Flink upsert sink ran, Spark ran `REPLACE TABLE t PARTITIONED BY (region, bucket(2, id)) AS SELECT * FROM t`. The next upsert landed, and its key
  had both the old row and the new. Dropping the only partition field and running a dynamic `INSERT OVERWRITE t SELECT * FROM t` did the same.
- **Cause,** by reading: `DeleteReach.specsLeftBy` records neither move. A snapshot without a parent removes no files, and `carriesRowsOver` is false under `replace-partitions`.
- **Open,** rank 2.
- **Suggested fix:** count what a dynamic overwrite removes. When a snapshot with data and no parent replaces a branch, mark each partitioned spec that it does not write.
- **Tests:** `DeleteReachTest.noDeleteMissesRowsThatAReplaceMoved` and `noDeleteMissesRowsThatADynamicOverwriteMoved`, both expected to fail.
