# A purge or a late deletion takes a file that is in use

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, a purged file's name was written and committed again, and the test then played the late deletion. The purge of files that an unregistered table names was not run.
- **Cause:** a foreign FileIO that repeats a deletion [hides its first try](D1-late-deletion-takes-a-new-file.md). Earlier releases did not always record which files an unregistered table took along.
- **Open,** rank 2.
- **Suggested fix, untried:** never free a deleted name under a foreign FileIO. On a cluster from such a release, purge no file that is older than the upgrade.
- **Test:** `UnseenLossesTest.aDeletionThatArrivesLateTakesNoNewFileOfThatName`. The purge's part needs an earlier release's store, and has no test.
