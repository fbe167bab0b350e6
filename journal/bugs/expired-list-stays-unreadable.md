# A table stays unreadable after its unreadable snapshot has expired

**Open,** rank 2.

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Register a table whose oldest snapshot has its list in a former bucket, and expire that snapshot. Another, managed table still had its erased file 170 s later.
`table garbage` blamed an unreadable table, and did not name it. With the list in the warehouse, the file went.

**Cause.** Only the table's erasure undoes `Footprint.addUnreadable`. By reading, every purge meanwhile is given up for good, and `beside-unreadable.enabled` helps only the collector.

**Suggested fix, not tried.** Survey such a table again when it loses snapshots, and at a start. Name it in the report.

**Test.** `StalledDeletionTest.aListInAFormerBucketHoldsNothingUpOnceItHasExpired`.
