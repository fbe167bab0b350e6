# Python could not read a table after Trino's DELETE

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** scans and deletes raised `OSError`.
- **Cause:** PyIceberg reads the deleted paths as a dictionary, which Arrow cannot make from Trino's encoding.
- **Fix:** [A correction](../correcting-pyiceberg.md) reads them plainly.
- **Left:** stock PyIceberg.
- **Test:** `test_position_deletes_in_trinos_encoding_are_read` in `test_inherited_bugs.py`.
