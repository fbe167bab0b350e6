# BR71: one denied file stops a table, or its collection

**Open,** rank 2.

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.**

- A policy denied one old manifest list. After an undrop or a register, loads and an unregister still got 503 after 20 s.
- A commit that needs a [census](census-needs-old-manifests.md) gets 503 while storage refuses one manifest.
- A policy forbade the deletion of one expired file. The table's five others were still there after 201 s.

**Cause.**

- The search passes over a read that `wasDenied`, but both S3 clients give that cause only to deletions.
- Only the old manifests say whether the table already has a file.
- `Deletions.deleteAll` sends the first file alone and stops at a denial, and each look begins with the same file.

**Suggested fix, not tried.** Give the cause to a read that gets `AccessDenied`. The census would need a lasting copy of every manifest's paths. Read a bulk deletion's result key by key, and note each denied file by itself.

**Test.** `IcebergS3GatewayTest.aReadThatStorageForbidsIsDenied`, `StalledDeletionTest.aFileThatMayNotBeDeletedKeepsNoOther` and `OldFilesTest.aNewFileLandsWhileStorageRefusesAnOldManifest`.
The last replaces a test that required the 503. `noFileIsAddedTwiceWhileStorageRefusesAnOldManifestAndAppendsLandAfterwards` keeps what that one guarded.
