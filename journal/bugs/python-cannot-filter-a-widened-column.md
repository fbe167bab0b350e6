# Python cannot filter by a column that was widened

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** after a change from `int` to `long`, `scan("id = 1")` raised `struct.error`. In one probe, so did a delete after `float` to `double`.
- **Cause:** PyIceberg decodes old 4-byte bounds by the current type.
- **Fix:** [A correction](../correcting-pyiceberg.md) decodes a bound by its length.
- **Test:** `test_a_scan_filters_by_a_column_that_was_widened` in `test_inherited_bugs.py`.
