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
- **Left:** stock clients, in `aStockClientBringsNoRowBack`. They build on the newest snapshot and do not say which one they read, so the
  request is that of a statement which saw the delete. Only the rows in its new files differ. Refusing both would ban copy-on-write beside any equality delete.
