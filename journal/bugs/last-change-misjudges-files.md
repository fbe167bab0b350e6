# A register refused a moved table, and took a file that undid a protection

**Found by** a model that tested the operator's tools at 5982ddea.

**How it showed.** After `rewrite_table_path` and a drop, the moved file got 400, "lacks commits". Release 60f72f1d took it. And
the file before a commit that set only `gc.enabled=false`, or a ref's retention, was registered with 200.

**Cause.** The digest in `LastChange` had the location and the write paths. It lacked the refs' retention, and every property that a window might have added.

**Fix.** A second digest has whole refs and the table's own properties, but no paths. It must match. The first must match too,
unless the file has the very time of the last change, which `rewrite_table_path` keeps.

**Tests.** `LossyRegisterTest.theLastFileOfATableThatWasMovedLacksNothing` and `aFileThatLacksACommitOfAnyKindIsRefused`. Six cases fail without the fix.

**Cost.** 8 bytes for each erased table. One that an earlier build erased is judged as before. A last commit that changed only
paths, and has the same `last-updated-ms` as the one before it, is no longer noticed.
`LossyRegisterTest.soIsOneThatLacksAChangeOfPathsInItsOwnMillisecond` shows that with an edited time, and was expected to fail until [0.6.0](register-without-descent.md). No two of 60 such commits in a row on a node had the same time.
