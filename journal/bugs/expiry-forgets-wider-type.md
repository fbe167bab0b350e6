# After a clean-up of schemas, a dropped column comes back with a narrower type

- **Found by** the tester `v-files`, a model.
- **Showed:** a column went from `int` to `bigint`, was written and was dropped. Spark ran `expire_snapshots(clean_expired_metadata => true)` while a tag kept the first schema.
  A Python table object from before all that appended, and Spark failed with a cast error on a tag of the new snapshot.
- **Cause,** by reading: `SnapshotSchema.readsDroppedColumns` asks only the schemas that remain, and the one with `bigint` was gone.
- **Open,** rank 3.
- **Suggested fix:** give a snapshot the current schema if its writer's has a column that both its parent's and the current one lack.
- **Test:** `ReadableSchemasTest.aStaleAppendBringsNoNarrowerTypeBackOnceTheWiderSchemaIsRemoved`, expected to fail. It passes if the expiry keeps the schemas.
