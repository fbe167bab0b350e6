# Stock clients undid an acknowledged delete

- **Found by** the testers `reports` and `leads`, all models.
- **Showed:** a deleted row came back after a compaction that raced with an equality delete, and after a Java delete that followed PyIceberg's on a
  table that began in format 1.
- **Cause:** Iceberg's library drops delete files that are older than the least sequence number in the parent's list. It overlooks a compaction's own
  output, and PyIceberg overstates that number when it is 0.
- **Fix:** a new manifest's least number is taken from its entries. `NeededDeletes` finds the delete files that still apply, and the catalog writes
  the snapshot's delete manifests, list and summary with them kept. It also distrusts a stored list whose numbers have PyIceberg's pattern.
- **Since then** [one rule](../deletes-stay-with-their-files.md) has replaced its two cases.
- **Test:** `FaultySnapshotsTest`: `aCompactionKeepsAnEqualityDeleteThatLandedMeanwhile`, `anOverstatedLeastSequenceNumberIsPutRight`,
  `aDeleteFileThatAnOverstatedNumberHidesStays`.
- **Cost:** such a delete file stays until a later commit drops it, even if its partition is another.
- **Wrong guess:** a 409. The library's retry drops the same file.
- **The differential test** had agreed with the fault: in seed 13 the reference brings a row back. Its compactions now use `MendedRewrite`, and
  Waybill's still use the library's.
- **The tester `t-manifests`, a model, then found:** a merge of the overstated manifest in the same commit still lost the delete, since only carried manifests were read. And a list that was put right
  got merged, so that PyIceberg's second snapshot in the request had 409 for good (`aListThatIsPutRightKeepsItsParentsManifests`). Both are fixed.
