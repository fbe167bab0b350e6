# On a hot table, stock overwrites starve and abandoned turns hold appends

- **Found by** models, before 60f72f1d.
- **Showed:** in one run 16 of about 460 stock overwrites and position deletes landed. An abandoned turn holds appends for up to 5 s, and bars other long turns.
- **Cause:** each attempt reads the list of every snapshot that overtook it. A writer that falls behind gets no turn, and one that gives up does not say so.
- **Open,** rank 3.
- **Suggested fix, untried:** none is known. A turn for such a writer would stall the table's appends.
- **Test:** `RevalidationsTest`: `aWriterThatFallsBehindStillLands` and `aLongTurnThatIsAbandonedHoldsAppendsForASecondAtMost`.
