# An overwrite under an append's number is told "done"

- **Found by** the tester `v2-again`, a model, at e9ff15db.
- **Steps:** in one stock PyIceberg transaction, append ids 1 and 2, and then id 3, under one writer's number. Under the same number, overwrite `id <= 2`, `id = 1` or `id = 3` with id 9.
- **Showed:** each overwrite returned normally and changed nothing. Under the next number, each landed. At ff1c82ba, before [reruns of several steps were accepted](stock-rerun-of-several-steps-is-refused.md), the first two got 422.
- **Cause:** PyIceberg sends an overwrite that matches no rows as a bare append. So `Repeats.removesNothingNew` lets a repeat remove what any of the run's appends added.
- **Fix:** `RunFiles` knows three kinds of run: only appends, no appends, and both. A repeat of another kind gets "cannot tell". That covers a bare append under an overwrite's number too.
- **Plain work that sends the same request:** a job overwrites a day that has no rows yet, and is run again. If it writes the same bytes, dropping it is right whatever it meant, so `ExactCopies` compares the files and it is done.
- **Not chosen:** comparing counts of rows or bytes, which an UPDATE can keep too.
- **Cost:** 8 bytes for a run of both kinds, and up to 512 MiB of reads for a repeat of another kind whose files have equal sizes. These honest reruns now get 422:
  that overwrite if its bytes or folders differ, PyIceberg's delete and append once nothing is left to delete, and an overwrite with other bytes whose first run landed under 5982ddea.
- **Tests:** `StockRerunsTest.anOverwriteOfAppendedRowsIsNoRerunOfTheirAppend` and `anOverwriteThatMatchesNoRowsIsNoRerunOfAnother` failed before. `aDeleteAndAnAppendAreDoneThoughNothingIsLeftToDelete`
  sent the second's very request and asked for the opposite. It now sends Java's, which has a snapshot for the empty delete. `test_stock_reruns.py` uses PyIceberg itself.
