# An engine's expiry deletes a rolled-back file that has just come back

- **Found by** a model that checked 39af1ae8 with Trino and PyIceberg. f14277df loses the file too.
- **Steps:** import a file with `add_files`. Roll the table back, or run `CREATE OR REPLACE TABLE`. Start Trino's `expire_snapshots`, delay its deletion
  of the file in a proxy before storage, and import the file again meanwhile.
- **Showed:** the import is confirmed, Trino deletes the file, and reads fail with "Error opening Iceberg split". If a `DELETE` took the file out instead, the import gets 422.
- **Cause:** [BR37's fix](BR37-expiry-deletes-a-file-that-came-back.md) noted only files that a manifest marks as deleted (`ExpiryCleanUp.read`). A rollback or a replace marks none,
  yet the engine deletes all that only the expired snapshots reach.
- **Fix:** each file of an expired snapshot passes from child to child until one removes it, stays, or has no child. So the expiry also notes the live files of each
  expiring snapshot that has no child, less main's. That covers dropped branches and tags, and unpublished snapshots. The check for second names sees these files too.
- **Not taken:** noting only what the expiring snapshots added, which would miss a replaced table's older files.
- **Cost:** such an expiry reads the manifests that the snapshot does not share with main, and as many of main's, up to 100,000 files each. Not timed.
- **Test:** `ReaddedFilesTest.aFileThatAnExpiryIsAboutToDeleteDoesNotComeBack`, with six ways of leaving, and `norDoesItIfTheCatalogsExpiryHasOvertakenThatOne`.
