# A purge took the data of a table that had lost its list

- **Found by:** the tester `t5-operator`, a model, on real nodes.
- **Showed:** 30 s after a takeover, a purge deleted all three data files of a restored table that shared them, and whose list could still be brought back.
- **Cause:** the walk of a neighbour took a missing list or manifest to name nothing.
- **Fix:** such a walk is incomplete, like one of an encrypted table, so the purge spares everything.
- **Test:** `SparedFilesTest.aPurgeSparesWhatANeighbourMayNameInAFileThatItHasLost`, which failed without the fix.
- **Cost:** a purge beside a broken table leaves all its files as orphans. So does one that reads a neighbour's snapshot just as an engine expires it.
  The tester `t5-purges`, a model, showed it beside a table that its engine had purged. The fix stays, since the old bug lost data.
- **Since then** the catalog [purges only directories that were never shared](../purging-unshared-directories.md), so that cost is the rule.
