# A cherry-pick of a registered run landed beside its principal's rerun

- **Found by** the tester `t5-core`, a model, with random histories. The fixer is a model too.
- **Showed:** on a secured cluster run 1 was staged, the table was registered, and the writer made run 1 on main. A cherry-pick of the staged snapshot got 200, and main had the run twice.
- **Cause:** a register records runs under nobody's name and the rerun is recorded under its principal. The pick looked only under the first.
- **Fix:** a register copies each run's principal from the table that wrote the metadata file into the snapshot's `Origin`. Where there is none, the pick is judged as its sender's.
- **Test:** `PickedRunsTest`.
- **Cost:** a register reads two more rows for each snapshot with a run, and a secured one's `Origin` lists the run twice. Earlier releases read that row as it is.
- **Not fixed:** if the run came from an open cluster, another catalog or an earlier release's register, and a third principal picks it, it still lands twice (`alsoIfAThirdPrincipalPicksIt`).
  Records are keyed by principal first, so finding every principal's takes a scan. Recording the rerun as anyone's too was rejected: it would answer another principal's run of that name as done.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). A secured cluster now picks no run without an owner, which closes the third principal's case.
