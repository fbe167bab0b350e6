# A cluster does not learn that 60f72f1d replaced it

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too. It is BR54 and BR57 by another route.
- **Showed:** upgrade a cluster, stop it, and have 60f72f1d restore the backup from before the upgrade and take over. There, append under a key, and overwrite another table and delete its old file.
  Undo the takeover, up to the start of the upgraded nodes. Before their own `take-over` they applied the key again, with a second snapshot id, and answered 200 to a load whose head named the deleted file.
- **Cause:** `Succession.settle` reads only the marks in `successors/`. 60f72f1d writes only the notice, which the operator deletes.
- **Fix:** that release's takeover also writes `taken-over-by`, which stays. A cluster that held the warehouse and finds [a new id](upgrade-taken-for-an-undone-takeover.md) there, at a start or after storage was away, widens its gap before it serves.
  Having a halted node leave a note was rejected, since a cluster that was stopped throughout never sees the notice.
- **Cost:** one more read at a start. A cluster that shares its warehouse with an unrelated one that takes over later pauses for 3 s once, refuses the unseen keys of that moment, and searches its tables.
- **Test:** `FilesAfterATakeoverTest.aClusterThatComesBackSearchesBeforeItServes`, which stands in for 60f72f1d by deleting the newer marks.
- **What it left:** a restore without a takeover leaves only progress marks. [Their dates](stand-in-goes-unnoticed.md) now show it.
