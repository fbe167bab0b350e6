# A restored table whose head was dated ahead was never searched

- **Found by** the tester `t5-operator`, a model.
- **Showed:** the current snapshot was dated 8 hours ahead and had lost a manifest. Loads and appends got 200.
- **Cause:** the writer's `timestamp-ms` decided whether a snapshot was from before the restore.
- **Fix:** a head that is dated after the table's own time is judged by that: the last entry of the snapshot log for main, and the last update for another branch. A minute is taken off, since those follow a writer's clock for 15 s.
- **Test:** `RestoredHeadsTest.aHeadThatIsDatedAheadIsSearchedToo`, `aHeadThatIsDatedAheadIsSearchedIfTheRestoreFollowsItAtOnce`, `aHeadIsSearchedThoughTheTableHasChangedSinceTheRestore`.
- **Cost:** such a writer's snapshots are searched in the first minute after a restore too.
- **Left at first:** such a head of another branch once the table had changed, and one that main was moved to. Times no longer count, since [one search](../tables-that-come-back.md) covers every ref.
