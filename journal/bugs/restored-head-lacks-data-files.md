# A restored table that had lost only its data files answered 200

- **Found by** the tester `t5-operator`, a model.
- **Showed:** the catalog expired the backup's snapshot, left its writer's list and manifests, and later purged the table. After a restore, loads and appends got 200, and 2 of 2 live files were gone.
- **Cause:** the search assumed that whoever deletes a snapshot's data files deletes its list too.
- **Fix:** it also looks for 4 live files in each of the 4 newest data manifests, and stops at the first that exists. If none does, loads get 422 and new snapshots 503.
- **Test:** `RestoredHeadsTest.aTableThatHasLostItsDataIsRefusedUntilThatIsBack`.
- **Cost:** for a whole head, each node reads its list once more and one manifest, and looks for one file.
- **Left at first:** a head that had lost only some data files (`aTableThatHasLostOnlySomeOfItsDataIsRefused`). Each node would have repeated a search of every file after each start, and it would
  close a table whose old partitions a storage rule deletes. Now [one search](../tables-that-come-back.md) is recorded once, and an operator can accept such a table.
