# BR30: a second import revived a stale copy of a table that had left

**Found by** a model that tested the operator's tools at 60f72f1d.

**How it showed.** Two imported tables got commits, and were then unregistered and dropped. A second import reported both as imported, with one of their four files.

**Cause.** `import` looked only at tables with a name, and a register did not compare its file with what the catalog knew of that UUID.

**Fix.** A register is [refused if its file lacks commits](../lossy-registers.md) of the table whose place it takes, so `import` reports the table as failed.
When a table is erased, a row keeps its newest snapshot under its UUID, so that also holds after the drop's day.
A table that left without any commit, or a dropped view, is still imported again.

**Tests.** `LossyRegisterTest.anEarlierFileDoesNotTakeItsTablesPlace` and the cases after it.

**Cost.** One small row for good for each table that had a snapshot and was dropped without a purge. Going back to an earlier file on purpose takes `accept-loss=true`.
