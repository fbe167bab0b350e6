# A table stays unreadable after its unreadable snapshot has expired

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Register a table whose oldest snapshot has its list in a former bucket, and expire that snapshot. Another, managed table still had its erased file 170 s later.
`table garbage` blamed an unreadable table, and did not name it. With the list in the warehouse, the file went.

**Cause.** Only the table's erasure undoes `Footprint.addUnreadable`. By reading, every purge meanwhile is given up for good, and `beside-unreadable.enabled` helps only the collector.

**Fix.** One node surveys such tables again, at most once a minute and for a hundredth of its time (`Footprints.surveyAgain`). A dry run has the node log which table it is.

The note is not taken back at once after an expiry, since a backup or a reader may still have the snapshot. It goes an hour after the backups' horizon has passed the first clean survey.

**Later.** [A purge that fell due before that survey](purge-trusts-a-stale-survey.md) still left its files.

**Test.** `StalledDeletionTest.aListInAFormerBucketHoldsNothingUpOnceItHasExpired`.
