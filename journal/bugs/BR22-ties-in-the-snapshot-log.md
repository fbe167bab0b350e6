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
  [Iceberg does](M11-wrong-times-logs-and-view-schemas.md), and each shows for one millisecond. And a table that stays above 1,000 commits a second got ties
  once its log was 2 s ahead (`aLongBurstEndsWithItsHeadLoggedLast`). Whole milliseconds cannot rise faster than that, so every way out
  gives something up. The last was built for 0.6.0:

| Option | Price |
| --- | --- |
| Let the log run ahead | A read as of now misses ever more, and past a minute Iceberg rejects the table |
| Drop the earlier entry of a tie | Each such commit would leave a gap in a list, which makes every client load the history afresh |
| Hold the table to 1,000 commits a second | The likeliest. It needs a wait in the owner's queue, and a read as of now would still be 2 s behind |

## Pacing

An entry is now always later than the last. While the log is 2 s ahead, each commit first waits for a beat of its table's `Metronome`, which gives one a millisecond.

| Where to wait | Verdict |
| --- | --- |
| Under the table's lock, or before proposing | A load that needs a metadata file would queue behind the wait |
| Before the reply | It slows only clients that wait for their replies |
| Until the log is under 2 s ahead | An earlier owner's fast clock puts it up to 15 s ahead, and a registered log any distance. All commits would stop for as long |
| From the first millisecond of lead | At an even 1,000 a second with random arrivals the queue never drains, so the target's latency would go. With 2 s of slack that rate never waits |
| **For a beat, before any turn, slot or lock** | Chosen. The lead stops growing, whatever caused it. A plain append pays one comparison |

A read as of now still lags by the lead, and the limits say so. The second test, `aTableWhoseLogIsFarAheadTakesOneCommitAMillisecondAndHoldsUpNoLoad`, holds a beat back and loads meanwhile.

One run of each, with three nodes and the generator on eight cores of a shared machine that was out of CPU, so the times mean little. `hot-native-1000.json` landed 1,008 appends a second
and nobody gave up. With 200 appends always in flight, successive 5 s took 926, 1,225, 1,126 and 1,003 a second: the slack was used, and then the beat held.
