# After a clean-up of schemas, a dropped column comes back with a narrower type

- **Found by** the tester `v-files`, a model.
- **Showed:** a column went from `int` to `bigint`, was written and was dropped. Spark ran `expire_snapshots(clean_expired_metadata => true)` while a tag kept the first schema.
  A Python table object from before all that appended, and Spark failed with a cast error on a tag of the new snapshot.
- **Cause,** by reading: `SnapshotSchema.readsDroppedColumns` asks only the schemas that remain, and the one with `bigint` was gone.
- **Fix:** a writer's schema with a dropped column stays only if the table still has every schema from that one to its own.
- **Tried first:** the current schema whenever the parent's lacks the column too. That failed two cases of `OtherReadersTest`, which keep the writer's schema for ClickHouse.
- **Test:** `ReadableSchemasTest.aStaleAppendBringsNoNarrowerTypeBackOnceTheWiderSchemaIsRemoved`.
