# For 10 s after all nodes were paused, changes were dated before the pause

- **Found by:** the checker of the tester `t4-core`; `t5-core` showed the cause on real nodes. Both are models.
- **Showed:** snapshots were dated back by the whole pause, and a key that was decided then stopped answering that much before its 24 hours. The first guess was a lag of under a second.
- **Cause:** the ledger doubts a leap of all clocks for 10 s, and took changes meanwhile. After a SIGSTOP there should have been no doubt, but a survey that had been under way passed for a fresh one.
- **Fix:** the first survey after a pause is dropped. While the ledger doubts a leap of all, changes get 503.
- **Test:** `LedgerClockTest.aSurveyFromBeforeAPauseDoesNotMakeItDoubtTheTime` and `knowsThatItMayBeBehindUntilItFollowsALeapOfAll`, which failed without the fix.
- **Cost:** no change lands for 10 s after a suspension of over 30 s.
- **Fixed later:** a change that was built before the next survey was still dated before the pause. It now [waits for that survey](../ledger-time.md#every-jump-is-distrusted).
