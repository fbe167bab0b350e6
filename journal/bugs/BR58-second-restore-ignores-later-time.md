# A second restore, to a later time, gave the first one's state

- **Found by** the tester of the operator's tools, a model.
- **Showed:** the first restore point was too early. A restore with a later `--to` exited with 0, and gave the same state again.
- **Cause:** the command chose the cluster that was not replaced, whose first checkpoint bears the time of its own restore point.
- **Fix:** without `--cluster`, a time is refused if that cluster's log had not begun, or if it was silent and a successor had run. The refusal lists the ids. It needs no new mark, so it covers archives of earlier releases too.
- **Test:** `RefusedRestoresTest`, `RandomSuccessionsTest`.
- **Cost:** the refusal comes only after the download.
