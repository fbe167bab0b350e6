# A sound list was taken for an overwritten one

- **Found by** the tester `t2-files`, a model. The fix for overwritten manifests caused it; its author had seen the case and judged it too rare.
- **Showed:** a table had a manifest that was staged outside its directory and later merged away. After a register and a rollback to that snapshot,
  every commit got 409.
- **Cause:** the survey reads only the last of a row of appends, so the manifest's directory was not in the index.
- **Fix:** a manifest in an unknown directory is read, and passes if all the files that it names are in the table's. The survey does find every data file.
- **Test:** `OverwrittenFilesTest.aCommitBuildsOnAManifestOfItsOwnFilesThatWasStagedElsewhere`.
- **Cost:** such a manifest is read each time that its list is.
- **Rejected:** a survey of every list, which would hold up all deletions for hours on a long history.
