# Half of a run counted as all of it

- **Found by** the tester `t4-core`, a model. The second row was its lead, which the fixer, a model too, showed on a real node.

| Showed | Cause | Fix | Test in `HalfRunsTest` |
| --- | --- | --- | --- |
| After a register and a rollback of a run's second snapshot, the rerun got 200 and added nothing | `Import` and `RegisteredRuns.recover` recorded a run for every snapshot that names it | `HalfRuns` passes over one whose child names the same writer's run. If the catalog still has the original table, that puts back what was whole after all | `aRegisteredRunLandsAgainOnceAllOfItIsRolledBack`, `oneThatTheFirstReleaseRegisteredLandsAgainWithoutItsLastSnapshot` |
| With half of a lower run at the head, a forgotten run landed twice | `UnrecordedRuns` took any snapshot without a record for one of the first storage format | It goes only by snapshots on that format's lines | `halfOfALowerRunDoesNotLetAForgottenOneLandTwice` |

- **Cost:** in a table from another catalog, a whole run whose child names it again counts only from that child on.
- **Left over:** [a last snapshot that had expired](half-a-run-whose-rest-has-expired.md) before the register.
  Tables that earlier releases registered with records keep those.
