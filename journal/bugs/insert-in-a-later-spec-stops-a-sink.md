# An insert of other keys stopped a Flink sink after a change of partitioning

- **Found by** the tester `v2-rows`, a model, as it checked [the rule for later specs](repartition-moves-rows-from-their-sink.md). No release had it.
- **Showed:** a real Flink sink upserted key 5. Spark added a partition field and inserted keys 2 and 8. The sink's next commit got 400, and so did each restore of its checkpoint.
  Once a rewrite and an expiry with `clean_expired_metadata` had removed the old spec, the checkpoint could not be restored at all.
- **Cause:** `DeleteReach` took any file of a later spec whose bounds overlapped a delete's for moved rows.
- **Fix:** `IntactSpecs` records that a spec has lost no rows since it was the newest. The table's first snapshot sets the record, and so does a sink's delete. While it stands, files of other specs do not count.
  A removed data file, another engine's position delete, a replace or a snapshot that cannot be read clears it. A compaction within the spec does not.
  A table that changed its spec before a register or under an earlier release has no record, so its rows stay protected.
- **Options:**

  | Option | Verdict |
  | --- | --- |
  | Undo the rule | Doubles every key after a replace or an overwrite |
  | Record only losses of rows | Misses those that this catalog did not see |
  | Compare the keys in the files | Exact, but each of a sink's commits would read data files, and the catalog has no reader for their rows |
  | Relabel the delete as unpartitioned, so that it reaches every spec | Would need no refusal. It adds a spec to the user's table and makes reads of all partitions weigh the delete. And Spark's removal of dangling deletes drops any delete whose spec has no data file, which would bring the rows back |
  | Record the bounds of the rows that left, and pass deletes outside them | Would let the sink double a key that was inserted in the later spec, where it is refused today |

  None of the five was built.
- **Tests:** `DeleteReachTest.anInsertInALaterSpecStopsNoRunningSinkThoughTheirBoundsOverlap` and `aSinksOwnPositionDeletesMoveNoRows` failed before. `rowsThatNeverWereInItsSpecStopNoSink` is back as it was.
  The tests of moves now begin with a sink's delete. The reference of `DifferentialTest` follows the same rule, so it is no independent judge of that rule.
- **Cost:** one more kind of row in the store, which the last release ignores. So [no record is made](old-node-moves-rows-out-of-an-intact-spec.md) until an upgrade has ended.
- **Open:** bounds do not tell which keys an insert has.
  - If it has a key that the sink later upserts, that key has two rows, as in the last release and on any catalog. The broader rule had refused that. See `noDeleteMissesAKeyThatWasInsertedInALaterSpec`.
  - Without the record, an insert of other keys still stops the sink. See `anInsertOfOtherKeysStopsNoSinkAfterAnUnrelatedDelete`.
