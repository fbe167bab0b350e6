# A Python write doubled rows whose partition was 0.0 or -0.0

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** one append of two rows left four.
- **Cause:** PyIceberg groups partition values by their bits, and selects each group's rows with `==`.
- **Fix:** `files.vet` refuses a write whose files have both zeros in one partition field, and says how to make them one.
  For stock PyIceberg, the catalog's `MisstatedFiles` gives 400 to a snapshot that adds as many rows to one zero's partition as to the other's. A sound writer can do that by chance, so no file is dropped.
- **Test:** `test_rows_are_not_doubled_into_the_partitions_of_both_zeros` in `test_rows.py`, which fails without the fix.
- **Cost:** such a write is refused.
