# BR71: one denied file stops a table, or its collection

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.**

- A policy denied one old manifest list. After an undrop or a register, loads and an unregister still got 503 after 20 s.
- A commit that needs a [census](census-needs-old-manifests.md) gets 503 while storage refuses one manifest.
- A policy forbade the deletion of one expired file. The table's five others were still there after 201 s.

**Cause.**

- The search passes over a read that `wasDenied`, but both S3 clients give that cause only to deletions.
- Only the old manifests say whether the table already has a file.
- `Deletions.deleteAll` sends the first file alone and stops at a denial, and each look begins with the same file.

**Fix.** Both clients give the cause to a read that gets `AccessDenied`, and a HEAD's 403 is confirmed by a GET. A denied deletion [keeps a row of its own](../refused-files.md), and the other files go.

**Open,** rank 2: the census. No answer is right for both a new file and one that the refused manifest has, and [nothing else tells them apart](census-needs-old-manifests.md).

**Test.** `IcebergS3GatewayTest.aReadThatStorageForbidsIsDenied` and `aBulkDeletionIsDeniedOnlyIfNoFileIsInDoubt`, and `StalledDeletionTest.aFileThatMayNotBeDeletedKeepsNoOther` and `aDeniedFileGoesOnceStorageAllowsIt`.
`OldFilesTest.aNewFileLandsWhileStorageRefusesAnOldManifest` is expected to fail.
