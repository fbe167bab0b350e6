# A cherry-pick doubled a run whose landing on the branch had no record

- **Found by** the tester `t5-core`, a model, with random histories. The fixer is a model too.
- **Showed:** run 1 was on `audit` and on main, where its snapshot had expired. After a register, or if it was made on `audit` only a day later, its cherry-pick got 200 and main had it twice.
  So did a second pick of one snapshot, once the first had been compacted and had expired before a register.
- **Cause:** a picked run was refused only if a record showed it on the branch. A run that a snapshot names is also refused if history cannot tell.
- **Fix:** `PickedRuns` asks that of picked runs too. A run with a whole record is still picked after a higher one.
- **Test:** `PickedRunsTest`.
- **Cost:** a few more reads for a cherry-pick of a run. A sound pick now gets 422 where history cannot tell, as if its source is older than the snapshots that the branch still had at a register,
  or is a run below the branch's highest from release 0.1.0. Its files can be appended without the run.
