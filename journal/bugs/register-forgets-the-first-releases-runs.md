# A register forgot the runs that release 0.1.0 had recorded

- **Found by** models: suspected from reading, and shown by the fixer `leads`.
- **Showed:** a writer's run and a Spark epoch landed on 0.1.0 and expired. After an upgrade, an unregister and a register, the rerun of each landed again.
- **Cause:** `InheritedRuns.series` listed only the writers and queries that had rows of a later format.
- **Fix:** it lists those with the first format's rows too. `Runs` could already read them.
- **Test:** `RerunsTest.norOneThatExpiredBeforeARegister`.
- **Cost:** a register reads two more ranges of the original's rows.
