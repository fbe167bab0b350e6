# A census that met a missing manifest let a live file in again

- **Found by** the tester `t4-restores`, a model. The fixer is a model too.
- **Showed:** on a restored table's branch that lacks a manifest, and on any table within ten minutes of a manifest's return. A bad commit also got 400 for such a file.
- **Cause:** the census took a manifest that it could not read for empty, and only main's head was searched after a restore.
- **Fix:** a file is judged only by a whole census of its branch. Otherwise the answer is 503, and each resend tries the lost file alone until it is back.
  After a restore, the head that a new snapshot builds on is searched too. That search stays, since a backup can hold a whole census of a snapshot that has lost files since.
- **Test:** `RestoredHeadsTest` and `LostManifestsTest`. `OldFilesTest.aManifestThatWasMissingCountsSoonAfterItIsPutBack` expected the 200 that was the bug, and now wants 503 and no wait after the return.
- **Cost:** a branch that lacks a manifest takes no files once its last whole census has lapsed. A rollback, a replacement and a drop need no census. Nothing new is stored.
- **Left as it was:** a partial census of another branch or a tag still lets a bad commit get its 400. Waybill's Java client asks about a run with a bad append, so one broken tag would stop that for good.
