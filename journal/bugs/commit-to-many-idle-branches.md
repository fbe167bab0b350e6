# A commit to over 256 idle branches got 503 for ever

- **Found by** the tester `t4-turns`, a model. It was new with [the census](G8-live-files-of-any-age.md). The fixer is a model too.
- **Showed:** 503 after 20 s at each resend, with 260 branches. With 250 it landed at the third sending.
- **Cause:** the commit needs every head's census at once, a table listed 256, and each missing one started the attempt again.
- **Fix:** the censuses of all its parents are taken in one pass, and the table's list grows by their number.
- **Test:** `OldFilesTest.oneCommitMayAddToMoreIdleBranchesThanHaveACensus`, `orIsRefusedIfItIsStaleOrDenied` and `oneThatBuildsOnOverAThousandSnapshotsIsTooLarge`.
  The tester's script gets 200 at the first sending, in 11.7 s on a very busy machine.
- **Cost:** a commit that builds on over 1,000 different snapshots gets 413, which bounds the list. A denied or malformed one of over 16 snapshots gets 422 if it needs a census that the table lacks.
