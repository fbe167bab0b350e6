# An overwrite under an append's number is told "done"

- **Found by** the tester `v2-again`, a model, at e9ff15db. It is open.
- **Steps:** in one stock PyIceberg transaction, append ids 1 and 2, and then id 3, under one writer's number. Under the same number, overwrite `id <= 2`, `id = 1` or `id = 3` with id 9.
- **Showed:** each overwrite returned normally and changed nothing. Under the next number, each landed. At ff1c82ba, before [reruns of several steps were accepted](stock-rerun-of-several-steps-is-refused.md), the first two got 422.
- **Cause:** PyIceberg sends an overwrite that matches no rows as a bare append. So `Repeats.removesNothingNew` lets a repeat remove what any of the run's appends added.
- **Suggested fix:** if a run only appended, refuse a repeat that removes only some of its files and has fewer appends. That may refuse a Java transaction's honest rerun, and was not built.
  After a run of one append, nothing tells the two apart: the rerun of an overwrite that matched no rows is the same request.
- **Test:** `StockRerunsTest.anOverwriteOfAppendedRowsIsNoRerunOfTheirAppend` is expected to fail.
