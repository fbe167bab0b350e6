# `up --restore` refused a node that had asked for a restore

- **Found by** the tester `v2-return`, a model, on real processes.
- **Showed:** a local cluster's directories were lost. `up` said to restore, and `up --restore` then said that the directory had been used.
- **Cause:** a node that [waits with an empty disk](BR45-emptied-disks-begin-again.md) has opened a log and a store, and a restore needs a directory without them.
- **Fix:** `up --restore` moves those aside, as the runbook does, if the node has no `identity`. It does not delete them, since a node that has lost only that file has real data.
- **Test:** `UpAndDownTest.upRestoresANodeThatHasAlreadyWaitedWithAnEmptyDisk`.
- **Left as it was:** a plain `up` waits out its time for a start before it prints the advice.
