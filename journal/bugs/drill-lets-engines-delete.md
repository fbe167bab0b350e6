# A drill let engines delete the live cluster's files

- **Found by** a model, from reading. Only the manual stood between a clean-up of orphans on a drill and every file that the live cluster had added since the backup.
- **Fix:** a drill treats every table as one whose files engines may not delete. It shows `gc.enabled=false` and `s3.delete-enabled=false`, and its keys and signatures cannot delete. Refusing the engine's commit would not do, since a clean-up makes none.
- **Test:** `DrillsTest.itForbidsEnginesToDeleteUntilItHasAnEpoch`, which failed before. It covers what a load shows. The keys go by the flag of managed tables, and were not tried on a drill.
  Its first form used the fixture's table, which is managed, and so showed both properties without the fix.
  A model that read the fix found two paths that it missed, a staged table's keys and a replayed create. Both go by the flag now, untested.
- **Left:** a drill's keys can overwrite a file, as any writer's can. And Trino's `remove_orphan_files` with keys of its own, which heeds neither property.
