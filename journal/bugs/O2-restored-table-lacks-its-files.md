# A restored cluster served tables whose files were gone

- **Found by** the tester `operator`, a model (KL10).
- **Showed:** after a restore from a backup whose hold had ended, a table loaded with 200, and its scans failed on a missing file.
- **Cause:** nothing compared the backup with the warehouse.
- **Fix:** a node's first load of a table whose current snapshot is from before the restore looks for that snapshot's list. Expiry and purges
  delete that along with the snapshot's other files. If it is gone, the load gets a 422 that names it, until it is back.
- **Test:** `SparedFilesTest.aRestoredClusterServesNoTableWhoseListIsGone`. Its restore now has the ledger's time, where it had the year 1970.
- **Cost:** one request to storage for each such table and node. An engine that loads before it drops cannot drop the table.
- **Wrong at first:** while storage hung, each such load waited 31 s (the tester `t2-files`, a model). It now waits for a second, and is then
  served unchecked (`SparedFilesTest.aRestoredClusterServesLoadsWhileStorageHangs`).
- **Left,** and fixed [later](D7-older-snapshots-name-deleted-files.md): older snapshots.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
