# A Python delete takes a row that it does not match, if a literal is out of range

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** on an `int` column, `delete("x in (5, 5000000000)")` removed the row 2147483647. A like case, `x > 0.1` on a `float` 0.1, no longer showed at 8437fc0c.
- **Cause:** by inference, `in` clamps a literal to its type's limit.
- **Fix:** [A correction](../correcting-pyiceberg.md) drops the literals of an `in` or `not in` that the column cannot hold, in scans too.
- **Test:** `test_a_delete_ignores_a_literal_that_its_column_cannot_hold` in `test_inherited_bugs.py`.
