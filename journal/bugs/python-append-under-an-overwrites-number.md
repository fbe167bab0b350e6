# An append under a Python overwrite's number is told "done"

**Open,** rank 2. **Found by** a model, trying each pair of writes under one number on a real node.

**How it showed.** With Waybill's Python package, an append under the number of a landed overwrite returns normally, and its rows are dropped.

**Cause.** The package states an overwrite as two steps, its filter and an append. `WriterSteps.wereMade` accepts a rerun that has only some of the first run's steps.

**Suggested fix, not tried.** Give an overwrite's append a step name of its own. A rerun across an upgrade of the package must then still be known.

**Test.** `test_an_append_under_an_overwrites_number_is_not_called_done`, expected to fail.
