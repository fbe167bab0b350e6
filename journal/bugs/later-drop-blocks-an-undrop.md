# A later drop of the name blocked an undrop

- **Found by:** the tester `t5-operator`, a model, on real nodes.
- **Showed:** a table was dropped with a purge, made again, and purged by its engine. Every undrop got 422 for the second, and the first lost its files a day later.
- **Cause:** only the newest drop was tried.
- **Fix:** a table that lacks files gives way to the last one that the catalog is to purge, if that has another UUID. One that the catalog is to purge does not, or its owner would get another table and no word of the missing file.
- **Test:** `UndropTest.aLaterTableThatItsEngineHasPurgedGivesWay`, which failed without the fix.
- **Cost:** an undrop may bring back an earlier table than the caller meant.
- **Failed:** the first fix gave way to any earlier drop. The tester `t5-purges`, a model, had it bring back a table that had moved to another catalog, whose files expiry then deleted, and a stale registration. `noTableGivesWayToOneThatHasLeft` and `noTableGivesWayToAnEarlierVersionOfItself` failed with it.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
