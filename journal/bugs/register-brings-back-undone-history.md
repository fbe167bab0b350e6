# Unregister and register bring back what a restore undid

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too. It is BR25 by another route.
- **Showed:** overwrite a table, restore the archive to before that, and append twice. Drop the table without a purge, and register the file with the highest number in its folder, as Trino does.
  The register got 200. The table had the overwrite's rows again, and none of its three files. Trino itself was not run.
- **Cause:** the undone commits' metadata files stay in the folder, with higher numbers than the drop's last file. `Predecessors` takes such a file for a later one.
- **Open,** rank 2. No fix has been tried.
- **Suggested fix:** refuse a file that the catalog wrote for the dropped table if it is not the last file and its number is at least the last version's. To protect other catalogs too, the drop must number its file past all in the folder.
- **Test:** `FilesAfterATakeoverTest.aDropAndARegisterDoNotBringBackWhatARestoreUndid`, expected to fail.
