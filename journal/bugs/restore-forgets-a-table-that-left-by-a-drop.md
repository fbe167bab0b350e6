# A restored cluster deleted files of a table that had left by a drop

- **Found by** the tester `t2-operator`, a model, on real processes.
- **Showed:** a managed table was dropped without a purge, as Trino unregisters, and was registered and rolled back in another catalog. The first was restored to before the drop, took over, and deleted a live file.
- **Cause:** only an unregister wrote notices of departure.
- **Fix:** such a drop first writes the notice for the table's UUID. Noting all its directories too was rejected: most drops are final, and one of an unreadable table would stop every deletion in a restored cluster.
  It notes [those that it shares](dropped-clone-loses-files-after-a-restore.md).
- **Test:** `FilesAfterATakeoverTest.aClusterThatComesBackSparesTheFilesOfATableThatLeftItsSuccessor`. The tester's case holds.
- **Cost:** a read and a write at each such drop, which gets 503 while storage is down. A restored cluster deletes no file of a table that was ever dropped so and brought back. The simulation allows that only for a table which a notice covers.
