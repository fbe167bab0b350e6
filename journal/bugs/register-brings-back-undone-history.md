# Unregister and register bring back what a restore undid

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too. It is BR25 by another route.
- **Showed:** overwrite a table, restore the archive to before that, and append twice. Drop the table without a purge, and register the file with the highest number in its folder, as Trino does.
  The register got 200. The table had the overwrite's rows again, and none of its three files. Trino itself was not run.
- **Cause:** the undone commits' metadata files stay in the folder, with higher numbers than the drop's last file. `Predecessors` takes such a file for a later one.
- **Fix:** [a table's last file outnumbers the others, and a register refuses one past it](../lossy-registers.md#files-that-were-never-the-table).
- **Test:** `FilesAfterATakeoverTest.aDropAndARegisterDoNotBringBackWhatARestoreUndid`.
- **Cost:** a plain drop or an unregister lists up to 10,000 files of the metadata folder.
