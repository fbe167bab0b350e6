# BR70: one archived list stops all deletion

**Open,** rank 2.

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.** A table was registered with an old manifest list in an archive tier. Another, managed table still had its erased file after 200 s, despite `beside-unreadable.enabled`.
Without the archived list it went after 88 s. `table garbage` got a 503 that named no table.

**Cause.** `HistoryWalk.read` takes only a `Refusal` for an unreadable file. A `StorageException` ends each survey, so the table stays in `Footprint.unknown`, for which every deletion waits.

**Suggested fix, not tried.** Count an archived or denied file as unreadable and go on, and survey such a table again now and then.

**Test.** `StalledDeletionTest.anArchivedListHoldsUpNoOtherTable`.
