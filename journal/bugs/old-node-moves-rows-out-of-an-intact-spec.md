# A sink doubled keys that an old node had moved during an upgrade

- **Found by** the tester `v2-again`, a model, at e9ff15db. It came back with [the record of intact specs](insert-in-a-later-spec-stops-a-sink.md). At ff1c82ba no such upsert landed.
- **Showed:** with one of three 60f72f1d nodes upgraded, five tables got their first rows and a real Flink sink each. The new node stopped, and PyIceberg changed each spec and overwrote all rows.
  After the upgrade, the sinks' upserts landed and doubled a key: in four tables, and in three on a second run. If the new node was down from the start, all five were refused.
- **Cause:** the new node recorded the spec as intact. An old node knows no such record, so its overwrite left it standing.
- **Fix:** `IntactSpecs` records nothing before cluster format 3, which shuts 60f72f1d out. Keeping the table's last sequence number in the record would show foreign commits too, but takes a write for each commit, and was not built.
- **Test:** `DeleteReachTest.noDeleteMissesRowsThatAnOldNodeMovedDuringAnUpgrade`.
- **Cost:** if a spec changes during an upgrade, an insert of other keys can stop its sink. A table that begins then, or in a new cluster's first seconds, gets its record at a sink's next delete.
