# A retry's reply names a deleted statistics file

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** a managed table got statistics under a key, and then others in their place. After the grace, a retry under the key named the deleted file. A load was right.
- **Cause:** `ExpiredLists.areNamedBy` looks only at manifest lists.
- **Open,** rank 3.
- **Suggested fix, untried:** look at statistics and partition statistics too.
- **Test:** `UntrackedFilesTest.aRetrysReplyNamesNoDeletedStatistics`.
