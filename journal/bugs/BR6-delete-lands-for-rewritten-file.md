# BR6: A merge-on-read statement landed on a file that PyIceberg had rewritten

- **Found by** a tester, a model.
- **Showed:** a file held 1, 2 and 3. An UPDATE turned 1 into 101 while PyIceberg deleted 2. Both succeeded, and the table had 1, 3 and 101.
- **Cause:** PyIceberg's entry for a rewritten file names the snapshot that added it, where the spec wants the one that removes it. Iceberg's
  `validateDataFilesExist` passes over such an entry. The catalog took the manifest, and then a position delete for a file that had gone.
- **Fix:** the catalog lands such a manifest as a copy with the right id, and our Python package writes that id itself. Apart from that,
  `DeleteReach` refuses a position delete or vector whose file the branch has had rewritten. It asks the file guard's notes, so it reads no manifest.
- **Not chosen:** refusing the label, which bans PyIceberg's deletes. Requiring every target to be live, which reads the table's manifests for
  each statement, and refuses a DELETE of rows that a rival has deleted too. Iceberg lands that, and it does no harm.
- **Tests:** `ClaimedRemovalsTest`, `DeleteReachTest`, `RealRowsTest` and `test_the_entry_of_a_rewritten_file_names_the_snapshot_that_removed_it`.
- **Cost:** a rewrite by stock PyIceberg or Paimon has the catalog write a list and at least one manifest. The time was not measured.
- **Left:** the notes last a day, and a delete file for several data files does not name them in its manifest. There the writer's own validation
  is the only check, as on any catalog. A manifest whose partition values read in two ways cannot be copied, and keeps its labels.
