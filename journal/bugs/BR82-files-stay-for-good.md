# Some unused files stay for good

- **Found by** models, before 60f72f1d.
- **Showed:** in process, a managed table kept a deleted data file once an engine had deleted its manifests. Failed commits' metadata files stay too, as do a managed table's files after Spark's PURGE.
- **Cause:** the collector finds a file only through what names it, and Spark sends a plain drop. One look also holds a snapshot's whole difference in memory. See [the design](../collector-design.md#what-is-left).
- **Open,** rank 3.
- **Suggested fix, untried:** none by default, since no listing proves who owns a file.
- **Test:** `UntrackedFilesTest.aFileIsCollectedThoughAnEngineHasDeletedItsManifests`. The other parts have no test.
