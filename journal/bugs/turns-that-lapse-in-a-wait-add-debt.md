# Slow transactions used up their retries

- **Found by** the tester `t4-turns`, a model.
- **Showed:** four writers' two-table transactions of 1 s, on three tables and one node, gave up after five lost races.
- **Cause:** a turn that lapsed while its load waited for the next table counted as unused. Ten times its length went on the table's debt,
  which only a late commit forgives, and at 30 s the table gave nobody a turn.
- **Fix:** a lapse adds debt only once the load has returned.
- **Test:** `TurnsTest.aSlowTransactionGetsALapsedTableBackHoweverOftenThatHappens`.
- **Measured** with the tester's script, in runs of 50 s: 24 of 66 transactions gave up in three runs before, and 0 of 97 in four after.
  The slowest append beside them took 2.0 to 7.0 s before, and 1.9 to 2.7 s after.
- **Cost:** debt no longer limits how long a waiting transaction holds its first tables. Each hold is still 5 s at most, other commits go between holds, and the wait ends after 20 s.
