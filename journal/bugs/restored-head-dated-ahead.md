# A restored table whose head was dated ahead was never searched

- **Found by** the tester `t5-operator`, a model.
- **Showed:** the current snapshot was dated 8 hours ahead and had lost a manifest. Loads and appends got 200.
- **Cause:** the writer's `timestamp-ms` decided whether a snapshot was from before the restore.
- **Fix:** a head that is dated after the table's own time is judged by that: the last entry of the snapshot log for main, and the last update for another branch. A minute is taken off, since those follow a writer's clock for 15 s.
- **Test:** `RestoredHeadsTest.aHeadThatIsDatedAheadIsSearchedToo`, `aHeadThatIsDatedAheadIsSearchedIfTheRestoreFollowsItAtOnce`, `alsoOnceTheTableHasChanged`.
- **Cost:** such a writer's snapshots are searched in the first minute after a restore too.
- **Open:** such a head of another branch once the table has changed (`alsoThatOfABranch`), and by reading one that main is moved to. No row has a snapshot's time of landing, and to search every head would slow each commit of a restored cluster for good.
