# Trino read every rival's list after its commit

- **Found by** the streaming soak, with Trino 483 beside 60 appends a second on slow storage.
- **Showed:** a MERGE that slept for under 50 s took 321 s. It had landed long before it returned. A thread dump had it in `BaseTransaction.committedFiles`.
- **Cause:** Trino commits in a transaction. To clean up afterwards, Iceberg's library takes every snapshot that the transaction did not start with for its own, and reads their lists one by one.
  At 60 a second and 35 ms each, that is at least 2 s for each second of the statement. The load generator's stand-in for Trino has no such step, so no benchmark showed it.
- **Fix:** Iceberg 1.11 looks each snapshot up in the commit's reply, and skips its clean-up at the first that is missing. While a window is widened by its age, the reply to Trino's commit is therefore
  the standard one for `snapshots=refs`. Trino drops that table object when its statement ends. Its statements then took their sleep and a few seconds.
- **The price:** Trino no longer deletes its first attempt's list. Vended keys never could. So a rebased commit on a managed table now hands the lists of its earlier attempts to the collector.
- **Not taken:** the same reply for all writers. Spark goes on reading from the table that its commit returned.
- **What is left:** Iceberg 1.12 reads from the metadata that it loaded *before* the commit, so no reply can stop it. Our first test used 1.12, and failed with the fix. That load must have the snapshots, since the statement validates against them.
  When Trino moves to 1.12, the remedy has to be in Iceberg, which should look only at the transaction's own snapshots.
- **Tests:** `ProfileTest.onABusyTableTheReplyToTrinosCommitHasOnlyTheSnapshotsOfRefs` and `ManagedTablesTest.soDoTheListsOfItsEarlierAttemptsWhichItsWriterMayNotDelete`.
