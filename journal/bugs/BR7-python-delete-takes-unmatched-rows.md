# BR7: A Python delete removed rows that its filter did not match

- **Found by** a tester, a model, from public reports on PyIceberg.
- **Showed:** a file held the weights 5 and null. After `table.delete("weight != 5")` the table was empty.
- **Cause:** PyIceberg 0.11 guesses what a filter means for a null or a NaN, and our package inherited that. Its strict evaluator takes a
  file with any null for one that `!=` and `not in` match in full. The test found a second guess, in files that are rewritten: a row is kept
  whenever a named column is null, unless the filter tests that column for null anywhere. So `a = 5 or b = 1` left a matching row, and
  `(a is null and b = 1) or a > 5` removed one that did not match.
- **Fix:** `two_valued` spells out the null and the NaN in every predicate before PyIceberg sees the filter, which leaves it nothing to guess.
  Deletes, overwrites and upserts all pass through it. A null follows SQL, and a NaN follows IEEE 754, as in PyIceberg's scans.
- **Not chosen:** patching the evaluator's two methods. That changes a module which other catalogs in the process use, and misses the second guess.
- **A wrong guess:** the first version left `is null` alone. A drawn filter showed that PyIceberg then keeps every NaN.
- **Test:** `test_deletes.py`, with 60 drawn filters against a model. Eight of its nine cases of filters failed before.
- **Cost:** a file that is deleted whole is read first if its statistics do not count the nulls, or for a float the NaNs, of the filter's columns.
  PyIceberg's own files count no NaNs. The time was not measured.
- **Left:** stock PyIceberg, for which no fix is possible in the catalog. `delete("weight != 5")` and the sound `delete("id > 0")` send the same removal of the same file, and no filter.
  Refusing both would ban every overwrite of a file with a null. Hiding the counts of nulls would stop this guess, but PyIceberg takes a missing count for none, so `weight < 9` would then take the null rows.
- **A hole in the first fix,** found by its tester, a model: `weight != 5` still dropped a whole file that Spark had written with a NaN. Our tests wrote their files with PyIceberg, which counts no NaNs.
  A comparison now stands beside "not NaN" also where the filter takes NaNs. `test_a_delete_spares_a_file_whose_writer_counted_its_nan` failed before.
- **A second hole:** a required member of an optional struct can be null, but PyIceberg binds "not null" on it to true, so a delete by it emptied the table. Such a delete was refused at first, and [now works](python-refuses-sound-nested-delete.md).
