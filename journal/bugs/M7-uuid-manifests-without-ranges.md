# Trino's `$manifests` failed on a table that is partitioned by a UUID

- **Found by** the tester `t-manifests`, a model. M7's fix caused it.
- **Showed:** `$manifests` and `$all_manifests` threw on a manifest without partition ranges.
- **Cause:** Java orders UUIDs as signed and other readers do not, so no range holds both signs for all of them, and the catalog dropped it.
- **Fix:** the catalog writes one manifest for each combination of signs (`SplitBuilder`), in appends, merges and copies. A writer's manifest that mixes them is copied in parts.
- **Test:** `UuidPartitionsTest` and `FaultySnapshotsTest.everyManifestOfUuidsHasRanges`. Trino itself was not run on it.
- **Cost:** such a table has two manifests where it had one, or up to four for each UUID field. The copy is made while the table is locked.
  A writer's merge in a commit that also removes files is undone.
- **Later:** a manifest whose range a faulty writer got wrong is copied with true ones too (`FaultySnapshotsTest.aRangeThatLeavesOutAFileIsPutRight`).
- **Limit:** a spec with over two UUID fields, and a manifest that cannot be copied faithfully, still leave no ranges. Three fields have 64 combinations of signs,
  so a merge, which starts at 32 manifests, would never shorten the list.
- **Later** the limit became four fields, and the default count at which a merge starts became twice the combinations, so 128 and 512 (`FaultySnapshotsTest.everyManifestOfThreeUuidFieldsHasRanges`).
  Refusing such a spec with 400 would have refused what a plain catalog takes. Without any limit, one append could open a compressor for each of its files.
