# An overtaken append's schema misread its parent's rows

- **Found by** the tester `engines`, a model.
- **Showed:** a column went from `int` to `long` and got 5000000000 while an append was under way. Spark read 705032704 at a tag on that append, and an
  UPDATE on a branch changed nothing.
- **Cause:** for [ClickHouse's sake](../other-writers.md#a-rebased-snapshots-schema) the snapshot kept its writer's schema. But it also holds its parent's
  newer files, and engines read a snapshot by its own schema.
- **Fix:** `SnapshotSchema` chooses for every snapshot, built here or sent. The writer's schema stays only if it shows the parent's rows rightly, which
  leaves the drop of an optional column. A rename, a column made optional and the drop of a required one had the same fault.
- **Test:** `ReadableSchemasTest.aSnapshotNamesNoSchemaThatMisreadsItsParentsRows`. Four cases of `OtherReadersTest` required the bug and now require the
  current schema, and its dropped column is now optional.
- **Cost:** ClickHouse can fail on an append that crossed one of those other changes, as it does after Iceberg's own retry. That was not run. Where the two
  conflict, the right rows in Spark win. A sent snapshot now looks its parent up once more, which was not measured.
- **Left:** snapshots that have landed keep their schemas. The next commit to such a branch gives it a sound head.
- **A hole in the first fix,** found by its tester, a model: after a column was widened and then dropped, a stale append brought it back with the narrow type, and a tag on it could not be read. Neither the parent's schema nor the
  table's had the column, so nothing objected. A dropped column is now held to every type that it has had. `aStaleAppendBringsNoDroppedColumnBackWithANarrowerType` failed before.
