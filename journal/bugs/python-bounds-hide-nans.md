# Spark's DELETE took NaN rows of files that Python wrote

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a file had the scores 0.1 and NaN. `DELETE ... WHERE score < 0.5` left neither row.
- **Cause:** PyIceberg's bounds leave NaN out, as the specification asks, and it states no `nan_value_counts`. Java's strict evaluator takes a missing count for zero.
- **Fix:** `files.vet`, through which every file of the package passes, leaves out a float's bounds unless it has a count. Counting would keep the bounds, but `add_files` and a delete's rewrites would have to read each file back.
  Stock PyIceberg's files stay open to it. The catalog could drop their bounds too, by copying each such manifest. That has not been tried.
- **Test:** `test_no_files_bounds_hide_a_nan` in `test_rows.py`, which fails without the fix.
- **Cost:** scans cannot skip those files by a float column. Not measured. `assert_same_files` in `test_append.py` no longer expects a float's bounds.
