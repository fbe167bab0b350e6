# A change of spec under an upsert sink doubled keys

- **Found** as the open end of [an earlier fix](insert-in-a-later-spec-stops-a-sink.md).
- **Showed:** a sink ran on across a change of spec. Another job inserted one of its keys in the new spec, and the sink's next upsert missed that row.
- **Cause:** bounds cannot tell such an insert from one of other keys. Refusing the delete strands the sink, and passing it doubles the key. The earlier fix chose by a record of specs that had lost no rows.
- **Fix:** the choice is made when it is still cheap. `SpecChanges` refuses the change of spec while a branch has equality deletes of another spec, and its message gives the safe steps.
  A sink's record counts too, since a compaction may leave no delete while the sink is idle. A return to the deletes' spec lands, because that is the cure for a stranded sink.
- **Deleted:** `IntactSpecs`, with its five hooks. It only served to let a delete pass in doubt. `DeleteReach`'s search of later specs stays, for a spec that changed before the sink's first upsert, in another catalog or under 0.5.0.
- **Options:**

  | Option | Verdict |
  | --- | --- |
  | Keep the record for tables whose spec changed under 0.5.0 | Their sinks would run on through the upgrade, and go on doubling keys. An upgrade step asks for a restart instead |
  | Judge only live deletes | Misses an idle sink after a compaction |
  | Judge `write.upsert.enabled` too | Refuses the partitioning of a table that has just been created |

- **Tests:** `DeleteReachTest.noDeleteMissesAKeyThatWasInsertedInALaterSpec` was an expected failure. `aSpecChangesUnderItsDeletesOnlyOnTheOwnersWord` and `aSinkCountsThoughACompactionHasLeftNoneOfItsDeletes` are new.
- **A hole in the first fix,** found by its tester, a model, with real Flink: it counted only partitioned deletes, since the others reach every spec. But a sink takes the new spec when it restarts,
  so partitioning a grown table doubled keys. Any equality delete now counts. See `aSinkOfAnUnpartitionedTableCountsToo`.
- **Left as on any catalog:** a sink that first starts after a change of spec misses the rows that nobody has rewritten out of the earlier one. Bounds prove no key, so a refusal would stop sound sinks,
  and each upsert would read all of the earlier specs' manifests for as long as they last. That was reasoned and not built. See `noDeleteMissesARowOfAnEarlierSpec`.
- **Left:** a sink that runs on regardless is refused by an insert of other keys whose bounds overlap its own. During a rolling upgrade, a node of 0.5.0 still trusts records that newer nodes no longer clear, which the upgrade step also covers.
