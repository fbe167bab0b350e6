# A bad commit was never answered on a table with 257 to 272 branches

- **Found by** the tester `t4-core`, a model.
- **Showed:** a commit that named a missing file got 503 after 20 s, at each resend.
- **Cause:** before a 400 the catalog wants a census of every branch. A table keeps 256, so each new one pushed out another that was wanted.
- **Fix:** it takes only as many as there is room for, and otherwise answers 422.
- **Test:** `OldFilesTest.aBadCommitIsAnsweredThoughTheTableCannotKeepACensusOfEveryBranch`. The tester's script gets 422 in 0.4 s.
- **Cost:** a table with 256 censuses may answer 422 where it answered 400.
- **Later** a bad commit [stopped needing any census](../refusals-and-live-files.md), and that test went with the code.
