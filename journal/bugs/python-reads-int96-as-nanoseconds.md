# A Python delete corrupts INT96 times

- **Found by** a model, as a tester.
- **Showed:** an imported file's 9999-12-31 read as 1816-03-29, and a delete of another row wrote that back.
- **Cause:** Arrow reads INT96 as 64 bits of nanoseconds, which wrap round outside the years 1677 to 2262.
- **Fix:** `arrow_corrections.py` asks for microseconds, unless the read has a column of nanoseconds.
- **Tests:** the two with `int96` in `test_filters.py`, and `test_stock[int96]`.
- **Elsewhere:** Arrow's ORC reader raises for such a time.
