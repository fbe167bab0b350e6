# An append under a Python overwrite's number is told "done"

**Fixed.** **Found by** a model, trying each pair of writes under one number on a real node.

**How it showed.** With Waybill's Python package, an append under the number of a landed overwrite returns normally, and its rows are dropped.

**Cause.** The package states an overwrite as two steps, its filter and an append. `WriterSteps.wereMade` accepts a rerun that has only some of the first run's steps.

**Fix.** In a transaction that appends and asks for any rows to go, each step's name begins with `refill-`. A plain append then states a step that the first run lacked, and gets 422.
[An earlier page](KL9-steps-that-add-and-creates.md) called a fix impossible. That holds only for the catalog: the client knows that it asked for a delete, even if the delete found nothing.

**Not chosen.** Renaming the step only inside `overwrite`, as first suggested. A dynamic overwrite, a delete and an append by hand, and a drop of whole files had the same hole: all four cases failed.
Going by the staged snapshots would not do either, since the rerun of a drop of files finds none and stages only its append.

**The other half.** The first fix renamed only the append. Its tester, a model, ran all 64 pairs of eight writes under one number. A plain delete by an overwrite's own filter was still told "done", and its rows stayed,
as in 0.5.0. So now all steps are renamed. See `test_nor_is_a_delete_by_the_overwrites_own_filter`.

**Java.** Its overwrite is one step, and has neither hole. An append does pass for the rerun of a transaction that deleted and then appended. That stays, since a Java job may skip a delete whose files it finds gone,
and the client cannot know that it would have asked.

**Cost.** A rerun across an upgrade of the package raises, and changes nothing. Stating both names would have kept it quiet, and the hole open.

**Test.** `test_an_append_under_an_overwrites_number_is_not_called_done`, which also reruns each kind of overwrite.
