# An engine's expiry deletes a rolled-back file that has just come back

- **Found by** a model that checked 39af1ae8 with Trino and PyIceberg. f14277df loses the file too. It is open.
- **Steps:** import a file with `add_files`. Roll the table back, or run `CREATE OR REPLACE TABLE`. Start Trino's `expire_snapshots`, delay its deletion
  of the file in a proxy before storage, and import the file again meanwhile.
- **Showed:** the import is confirmed, Trino deletes the file, and reads fail with "Error opening Iceberg split". If a `DELETE` took the file out instead, the import gets 422.
- **Cause:** [BR37's fix](BR37-expiry-deletes-a-file-that-came-back.md) notes only files that a manifest marks as deleted (`ExpiryCleanUp.read`). A rollback or a replace marks none,
  yet the engine deletes all that only the expired snapshots reach. By reading, a dropped branch's files and an unpublished snapshot's are missed too.
- **Suggested fix:** also note the live files of each expiring snapshot that has no child, less those that a ref's snapshot has.
  To note only what the expiring snapshots added would miss a replaced table's older files.
- **Test:** `CleanUpGuardLimitsTest.aRolledBackFileThatAnExpiryIsAboutToDeleteDoesNotComeBack`, an expected failure.
