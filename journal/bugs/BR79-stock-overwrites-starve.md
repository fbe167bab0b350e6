# On a hot table, stock overwrites starve and abandoned turns hold appends

- **Found by** models, before 60f72f1d.
- **Showed:** in one run 16 of about 460 stock overwrites and position deletes landed. An abandoned turn holds appends for up to 5 s, and bars other long turns.
- **Cause:** each attempt reads the list of every snapshot that overtook it. A writer that falls behind gets no turn, and one that gives up does not say so.
- **Fixed in part:** a retry of over 1 s that fell behind is expected to grow again by the same factor. If that fits in 5 s, it gets a turn of a kind of its own.
  Once such turns have held up over three appends a second, they may take a tenth of the table's time. Their lapses share the allowance of other long turns.
- **The loosened cases are back:** three writers land at their third attempt again, one of them with 45 lists. `3a68a4ba` had changed them to the fourth and to 40.
  Its own case required a writer with a slow first attempt to give up. That writer must now land, with one turn.
- **Cost:** appends wait for those turns. Neither that nor the gain was measured under load.
- **Test:** `RevalidationsTest`, of which 11 cases failed before.
- **Open:** a writer that needs over 5 s (`soDoesOneThatNeedsOverFiveSeconds`), and an abandoned turn (`aLongTurnThatIsAbandonedHoldsAppendsForASecondAtMost`).
  No rule fixes both. A stock retry lands only if the table stands still from its load to its commit, and in that time a writer that has left sends as little as one that is at work.

**Ending such turns after a second** [was tried and taken back](../streaming-profile.md#an-abandoned-turn). At snapshot isolation they hold no append.
