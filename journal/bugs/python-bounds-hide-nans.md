# Spark's DELETE took NaN rows of files that Python wrote

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a file had the scores 0.1 and NaN. `DELETE ... WHERE score < 0.5` left neither row.
- **Cause:** PyIceberg's bounds leave NaN out, as the specification asks, and it states no `nan_value_counts`. Java's strict evaluator takes a missing count for zero.
- **Fix:** `files.vet`, through which every file of the package passes, leaves out a float's bounds unless it has a count. Counting would keep the bounds, but `add_files` and a delete's rewrites would have to read each file back.
  For stock PyIceberg the catalog does the same. `MisstatedFiles` finds such bounds in each new manifest that Java's library did not write, and the snapshot lands with copies that lack them.
  Files that landed earlier or came with a register keep theirs, and so does a manifest that cannot be copied faithfully.
- **What failed first:** a transaction that appended and then rewrote that file got 409 for good, since a rewrite with wrong labels could not be built on the repaired step. `Delta.canBeWrittenAgain` now admits it.
  `test_a_stock_transaction_lands_though_each_step_is_repaired` shows that, and `test_no_stock_files_bounds_hide_a_nan` the repair.
- **Test:** `test_no_files_bounds_hide_a_nan` in `test_rows.py`, which fails without the fix.
- **Cost:** scans cannot skip those files by a float column. Not measured. `assert_same_files` in `test_append.py` no longer expects a float's bounds.
