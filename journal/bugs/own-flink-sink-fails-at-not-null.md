# A Flink sink with Waybill's client fails when a column becomes required

**Open,** rank 3. **Found by** a model, running real Flink across such a change.

**How it showed.** The sink fails once, though it writes no nulls. A restart heals it, and the stock client's commit lands.

**Cause.** `RebaseRules.requireSchema` judges nullability by the schema's id, before `NewFileTypes` can read the files.

**Suggested fix, not tried.** Leave that judgement to `NewFileTypes` wherever data files are checked.

**Test.** None yet.
