# A cluster does not learn that 60f72f1d replaced it

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too. It is BR54 and BR57 by another route.
- **Showed:** upgrade a cluster, stop it, and have 60f72f1d restore the backup from before the upgrade and take over. There, append under a key, and overwrite another table and delete its old file.
  Undo the takeover, up to the start of the upgraded nodes. Before their own `take-over` they applied the key again, with a second snapshot id, and answered 200 to a load whose head named the deleted file.
- **Cause:** `Succession.settle` reads only the marks in `successors/`. 60f72f1d writes only the notice, which the operator deletes.
- **Open,** rank 2. No fix has been tried.
- **Suggested fix:** a node that halts on a notice first adds its cluster to `successors/`, or notes it in its data directory.
- **Test:** `FilesAfterATakeoverTest.aClusterThatTheLastReleaseReplacedSearchesBeforeItServes`, expected to fail. It shows the load, and not the key, and stands in for 60f72f1d by deleting the newer marks.
  Its node never sees the notice, so the suggested fix would need a start and a halt added to it.
