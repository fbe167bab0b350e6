# BR5: A copy-on-write statement brought back a row that a sink had deleted

- **Found by** a tester, a model, whose random load met it six times.
- **Showed:** a file had keys 1 and 2. `UPDATE ... WHERE k = 2` read it, an upsert of key 1 landed, and the update landed too. Key 1 then had two rows.
- **Cause:** the owner's rule copied Iceberg's, which looks only for new deletes within the statement's filter. The statement copies all rows of
  its files, and the copies are too new for the delete to reach.
- **Fix:** if a validated overwrite or row delta adds data, `Rules` minds every new delete that reaches a file which it removes. The refusal is
  final, since Iceberg's retry would pass. Where the Java client validates for itself, after a 409 and in transactions, `CopiedRows` runs
  Iceberg's own check again without the filter.
- **Not chosen:** dropping the filter in the client, which would make every append a conflict for a serializable statement.
- **Test:** `CopiedRowsTest`. `ValidatedRacesTest` now compares with a reference that has the same hole mended.
- **Cost:** more statements fail their validation beside a sink. A delete counts if it is in the file's partition and its bounds do not rule the file out.
  The client reads the rivals' delete manifests a second time. Neither was measured.

## Stock clients

They build on the newest snapshot and do not say which one they read, so the request is that of a statement which saw the delete.

- **Fixed in part:** `UnseenDeletes` asks storage when the statement's files were written. If one is older than the list of a snapshot whose equality delete reaches a removed file, the statement cannot have seen
  that delete, and is refused. `aStockClientBringsNoRowBack` failed before.
- **Cost:** a stock Java overwrite reads the delete manifests that are newer than the files it removes. If an equality delete reaches one, it lists up to 65 files. Neither was timed.
  An overwrite with fresh rows is refused too, if they were written before such a delete and it removes no later file.
- **Open:** a delete that lands between the statement's read and the end of its first file, in `aStockClientBringsNoRowBackThatIsDeletedBeforeItHasWrittenAFile`. For a statement with one wave of tasks, that is most of its run.
  Its request, its manifests and its files' times then equal those of a sound statement. Only the rows differ.

| Option for the rest | Verdict |
| --- | --- |
| Refuse any stock overwrite of a file that an equality delete reaches | Bans a plain UPDATE after an upsert |
| Compare counts of rows | An equality delete may match no row, and the statement may delete or insert any number |
| Strip the bounds from equality deletes, so that no filter excludes them | Every read would then apply every delete of its partition |
| Look for the deleted keys in the new files | A commit would read all of its data, and a MERGE may rightly insert such a key |

None of the four was built.

Release 0.6.0 [closed the rest](../merge-on-read-beside-upserts.md), and no longer dates files.
