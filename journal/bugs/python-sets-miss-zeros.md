# Python's `in` misses the zeros of a float

- **Found by** a model, as a tester, with drawn filters and a plain model.
- **Showed:** `kg in (0, 5)` gave no row of a file whose `double` was 0.0. An upsert of that key and another doubled it.
- **Cause:** Arrow's sets tell 0.0 from -0.0. Parquet bounds a row group of zeros by -0.0 and 0.0, and Arrow then skips it for a set that has only 0.0.
- **Fix:** in `arrow_corrections.py`, a set with a zero also tests for equality with it. An upsert's join gets one zero too, or it would neither update nor insert a row whose key has the other sign.
- **Tests:** `test_a_set_with_a_zero_has_both_zeros` and `test_an_upsert_finds_a_key_of_zero`.
- **Cost:** an upsert that updates the key -0.0 writes it as 0.0.
