# Stock PyIceberg's rerun of several steps gets 422

- **Found by** the tester `v2-reruns`, a model, at 58e5e88c.
- **Showed:** the immediate rerun of two overwrites in a transaction, of an overwrite and an append, or of an upsert got "cannot tell". At f14277df it was done.
- **Cause:** [the comparison of removals](BR18-another-change-is-told-done.md) knew only the files that the run's last snapshot added.
- **Fix:** `RunFiles` keeps the XOR of each snapshot's files' hashes. A rerun may replace the files of any set of those snapshots, which Gaussian elimination finds.
- **Rejected:** a hash of each step and of their union. An upsert's rerun replaces two steps' files of three. A hash of each file has no bound.
- **Cost:** 8 bytes for each snapshot of a run of several, up to 33. The rerun of a longer one can still get 422.
- **Test:** `StockRerunsTest`: `anOverwriteAndAnAppendAreDone`, `twoOverwritesAreDone` and `anUpsertThatNowUpdatesTheRowsItInsertedIsDone`.

The same change had altered two tests of `RerunsTest`, which are now as they were:

- `aRunThatTheFirstStorageFormatStagedIsPublishedOnceAndNotMadeAgain` passes. An earlier release's snapshot has no hash, so `PickClaim` confirms its pick by the file notes and its count of added files. Notes last a day, so after a later pick the rerun still gets 422.
- `flinkCommitsWhoseFilesAreEncryptedAreNotTakenForEachOther` is expected to fail. Its two commits have equal summaries and hidden files, as do those of `ForgottenGuardsTest.anEncryptedFlinkCommitThatIsSentAgainLandsOnlyOnce`. Only one of the two tests can pass, and a refusal is the lesser harm.
