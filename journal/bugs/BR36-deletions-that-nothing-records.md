# A purge or a late deletion takes a file that is in use

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, a purged file's name was written and committed again, and the test then played the late deletion. The purge of files that an unregistered table names was not run.
- **Cause:** a foreign FileIO that repeats a deletion [hides its first try](D1-late-deletion-takes-a-new-file.md). Earlier releases did not always record which files an unregistered table took along.
- **Fix, for the FileIO:** no answer of a foreign one counts as final, so a name that it has deleted stays refused, unless the catalog wrote the file. Sparing names with a UUID would have
  saved most of the rows, but a file that is copied back from a backup has one too.
- **Cost:** with a foreign `io-impl`, two small rows for good for each deleted file, and 422 for whoever uses its name again.
- **Test:** `UnseenLossesTest.aDeletionThatArrivesLateTakesNoNewFileOfThatName`.

## The purge stays open

Releases before 6335daf erased all rows of an unreadable table that left. So a store in which such a table borrowed a file is the same, row for row, as one in which it borrowed none,
and its manifests, which alone could tell, are encrypted or out of reach. A purge must spare the file in the first store and delete it in the second. No rule can do both.

Purging no file from before the upgrade was weighed and not built. A store does not say which release founded it, so that would end purges and the erasure of rows for every existing table of every cluster.

`DepartedTablesTest.aPurgeSparesWhatAnEarlyReleaseLetLeaveUnread` is expected to fail.
