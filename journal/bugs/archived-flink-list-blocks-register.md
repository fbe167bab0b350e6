# An archived list of an old Flink commit blocked a register for good

- **Found by** the tester `t4-files`, a model.
- **Showed:** 503 at every try, for a snapshot of 200 days that no ref named.
- **Cause:** a register reads each sink's last eight commits at any age, and took every failure of storage for a passing one.
- **Fix:** a commit that is over a day old is skipped at S3's `InvalidObjectState`, as if its list were gone. Any other failure is still a 503.
- **Test:** `BrokenSnapshotsTest.aRegisterPassesOverTheArchivedListOfAnOldFlinkCommit`.
- **Cost:** that commit gets no record by which its rerun would be a replay. Other stores' errors for an archive are not known.
