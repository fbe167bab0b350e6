# Trino cannot create a table where it has just dropped one

- **Found by** a model, with Trino 483 on a real node.
- **Showed:** after `DROP TABLE`, each `CREATE TABLE ... WITH (location = ...)` at the same place failed with "Cannot create a table on a non-empty location".
- **Cause:** Trino leaves the deleting to the catalog, which waits 25 hours. Trino then lists the location itself, with its own keys.
- **Why it stays:** the location must be empty for Trino, and must hold the files for an undrop, for a backup's restore, and for the replay of a commit. No answer of the catalog's changes what Trino lists.
  Moving the files aside would copy the whole table at each drop.
- **Not built:** a property that gives up the undrop. It would leave the default as it is, would still wait for backups and the archive, and `CREATE OR REPLACE TABLE` already does the job.
- **Test:** `DepartedTablesTest.aPurgeLeavesTheLocationEmptyForTrinosNextCreate`, which is expected to fail.
