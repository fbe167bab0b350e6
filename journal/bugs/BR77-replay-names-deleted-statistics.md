# A retry's reply names a deleted statistics file

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** a managed table got statistics under a key, and then others in their place. After the grace, a retry under the key named the deleted file. A load was right.
- **Cause:** `ExpiredLists.areNamedBy` looks only at manifest lists.
- **Fix:** it also looks for the statistics and partition statistics that the table no longer has, and a managed table is asked though no snapshot has expired. The retry then shows a later version.
- **Cost:** each replay of a managed table's earlier version parses that version's file.
- **Test:** `UntrackedFilesTest.aRetrysReplyNamesNoDeletedStatistics`.
