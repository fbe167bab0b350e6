# A cluster that was told to keep its files deleted them

- **Found by** a model, as a tester, from reading, and then on real processes.
- **Showed:** a drill ran `cluster take-over --keep-files`, and the operator went back to the old cluster with the same command. That one's `waybill_deletes_files` was 1 at once, and it deleted a managed table's files, before the operator could put tables right.
- **Cause:** two things kept a cluster from deleting, and neither was about its present epoch. Its ledger asks for a takeover only once after a restore. And `taken-over-by` changes only at a restore or a full takeover, so it still named the old cluster, or nobody.
  The test of going back had a restore for a successor, which writes that file.
- **Fix:** the command that enters a claimed epoch also writes a row that stops deletions, and the takeover deletes it.
- **Rejected:** having each claim clear `taken-over-by`. The cluster's own nodes read that once a second, so one could become a writer first. Deleting the row of the earlier takeover: the archive's receipts take a cluster without it to have deleted nothing yet.
- **Test:** `OneWriterTest.aClusterThatClaimsAnEpochDeletesNothingUntilItsNextTakeover`.
