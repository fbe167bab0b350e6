# A purge deleted a staged manifest that a registered table named

- **Found by** a model, reading the [fix for staged manifests](A1-staged-manifest-called-overwritten.md).
- **Showed:** two tables had appended one manifest, which lay in the second one's directory. The first merged it away and was registered
  again. The second one's purge deleted it, though an older snapshot of the first named it.
- **Cause:** the survey read only the last of a row of appends, so the first table was not in the index under that directory.
- **Fix:** `HistoryWalk` reads every list and manifest, 64 at a time. A register now does that itself, for up to 256 MiB and 10,000 directories, so
  the table is not left to the survey. Tables that came with a history are surveyed once more after the upgrade.
- **Test:** `OverwrittenFilesTest.aPurgeSparesAManifestThatARegisteredTableHadStagedInItsDirectory`.
- **Cost:** a register reads its history, and gets 503 while storage refuses any of it. Deletions wait for the second survey, and until then the
  catalog does not notice an overwritten manifest in those tables.

The same change closed three more:

| Showed | Now | Test |
| --- | --- | --- |
| A registered table that storage refused afterwards held up every deletion | It has been read by then. One that is left to the survey still does, since it may name any file | `BackgroundWorkTest.aTableThatStorageRefusesHoldsUpNoOthersPurge` |
| No overwritten manifest was noticed before a new catalog's first sweep | The index is complete from the first table on | `OverwrittenFilesTest`, which no longer sweeps first |
| A path with `/./` was always called overwritten | Only the part below the known directory must be free of dot segments | `OverwrittenFilesTest.aManifestWhosePathHasADotSegmentIsKnownOnlyWhereItsCommitPutIt` |
