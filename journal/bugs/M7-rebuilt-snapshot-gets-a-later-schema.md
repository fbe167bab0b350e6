# A snapshot that the catalog rebuilt got a later schema

- **Found by** the tester `t3-clients`, a model.
- **Showed:** a transaction appended and then dropped a column. Time travel to the append lacked that column, if the catalog had made its list again.
- **Cause:** a request's changes of definition are applied first, and `Snapshots.build` named the current schema.
- **Fix:** a snapshot keeps the schema that it was sent with, unless it is rebased [across new columns only](../other-writers.md#a-rebased-snapshots-schema).
- **Test:** `UuidPartitionsTest.aSnapshotThatIsSplitKeepsTheSchemaOfItsStep`.
- **Cost:** none. Snapshots that have landed are not repaired.
