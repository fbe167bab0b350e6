# An append under a Python overwrite's number is told "done"

**Fixed.** **Found by** a model, trying each pair of writes under one number on a real node.

**How it showed.** With Waybill's Python package, an append under the number of a landed overwrite returns normally, and its rows are dropped.

**Cause.** The package states an overwrite as two steps, its filter and an append. `WriterSteps.wereMade` accepts a rerun that has only some of the first run's steps.

**Fix.** In a transaction that asks for any rows to go, an append is the step `refill`. A plain append then states a step that the first run lacked, and gets 422.
[An earlier page](KL9-steps-that-add-and-creates.md) called a fix impossible. That holds only for the catalog: the client knows that it asked for a delete, even if the delete found nothing.

**Not chosen.** Renaming the step only inside `overwrite`, as first suggested. A dynamic overwrite, a delete and an append by hand, and a drop of whole files had the same hole: all four cases failed.
Going by the staged snapshots would not do either, since the rerun of a drop of files finds none and stages only its append.

**Cost.** A rerun across an upgrade of the package raises, and changes nothing. Stating both names would have kept it quiet, and the hole open.

**Test.** `test_an_append_under_an_overwrites_number_is_not_called_done`, which also reruns each kind of overwrite.
