# Some unused files stay for good

- **Found by** models, before 60f72f1d.
- **Showed:** in process, a managed table kept a deleted data file once an engine had deleted its manifests. Failed commits' metadata files stay too, as do a managed table's files after Spark's PURGE.
- **Cause:** the collector finds a file only through what names it, and Spark sends a plain drop. One look also holds a snapshot's whole difference in memory. See [the design](../collector-design.md#what-is-left).
- **Fix, for deleted manifests:** a Java client's expiry has the files that it frees read anyway. In a managed table the first 5,000 now go to the collector by name, which strikes out any that is in use.
- **Test:** `UntrackedFilesTest.aFileIsCollectedThoughAnEngineHasDeletedItsManifests`, which now has the library delete the manifests, and `aFileThatAnEnginesExpiryHandsOverStaysForATag`.
- **Open,** rank 3, with nothing built:
  - Spark's PURGE sends the plain drop by which Trino unregisters, so deleting after it would destroy tables that live on.
  - A commit whose outcome its node never learns leaves its metadata file. No row names that file, and a row for each would cost every commit a second trip through the log.
