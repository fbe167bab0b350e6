# Ties in the snapshot log sent time travel to an earlier snapshot

- **Found by** the tester `reports`, a model.
- **Showed:** after two appends from a clock that was 10 s slow, a read as of now had one row of three. After a transaction that fast-forwarded main and
  appended, Java and Trino read the first step alone.
- **Cause:** `Draft.logMain` raised an entry's time to the last one's. Iceberg 1.12 and Trino take the first of the entries with the greatest time.
- **Fix:** an entry that would not be later than the last gets its commit's time, or one millisecond more than the last. A commit that ends on its own snapshot
  logs no earlier step, since rising times alone would leave one millisecond that shows half of it.
- **Test:** `TimeTravelTest`.
- **Cost:** a slow clock's snapshot is logged later than it is dated, so travel to its own date does not find it. Not timed.
- **Left:** a commit that only moves main from one existing snapshot to another still logs up to eight steps, as
  [Iceberg does](M11-wrong-times-logs-and-view-schemas.md), and each shows for one millisecond. And a table that stays above 1,000 commits a second gets ties
  once its log is 2 s ahead (`aLongBurstEndsWithItsHeadLoggedLast`, an expected failure). Whole milliseconds cannot rise faster than that, so every way out
  gives something up. None was built:

| Option | Why not |
| --- | --- |
| Let the log run ahead | A read as of now misses ever more, and past a minute Iceberg rejects the table |
| Drop the earlier entry of a tie | Each such commit would leave a gap in a list, which makes every client load the history afresh |
| Hold the table to 1,000 commits a second | The likeliest. It needs a wait in the owner's queue, and a read as of now would still be 2 s behind |
