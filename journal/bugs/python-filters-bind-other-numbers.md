# Python's filters compare with another number

- **Found by** a model, as a tester. The quoted numbers and decimals were found by reading, and the partitions by the seeded test.
- **Showed:** `delete("kg >= 2.4")` took an integer 2. `delete("f > 0.1")` dropped a file with a `float` 0.1, and `f = 0.1` missed it. A scan by `kg = 0.1` missed a `double` partition of 0.1.
- **Cause:** PyIceberg converts a literal to its column's type and keeps the operator. It rounds fractions, takes a quoted integer through a double, and leaves a `float`'s literal at 64 bits for bounds but not for rows.
  Its compiled Avro decoder also rounds every double to 32 bits.
- **Fix:** `literals.py` binds each literal to a value that the column can hold, and adjusts the operator by the side on which the literal lies. The same rule serves a file from before its column was widened. `corrections.py` decodes doubles itself.
- **Tests:** `test_filters.py`, which also compares drawn filters with a plain model. `test_stock` runs its cases without the corrections.
- **Not chosen:** refusing a fraction, which SQL allows. Binding `!= 1.5` to "always true", which would match nulls.
- **Left:** times and large whole numbers, until [a later fix](python-filters-cut-times.md).
  A manifest that PyIceberg has already rewritten with a rounded partition is not repaired.
