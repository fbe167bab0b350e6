# A Python delete by a struct's member takes the null structs

- **Found by** a model, as a tester.
- **Showed:** on Spark's ORC file, `delete("n.i is not null")` also removed the row whose `n` was null, and a scan by `n.i is null` missed that row. `delete("n.i = 1")` raised "Cannot find field".
- **Cause:** that file's counts for a member leave out the null structs. PyIceberg took a count of no nulls for all rows. It also looks a comparison's column up among the top-level ones alone.
- **Fix:** in `corrections.py`, a member's metrics prove neither that all rows match nor that none is null.
- **Test:** `test_a_member_of_a_null_struct_is_null`.
- **Cost:** a delete by a member reads each file that may match, and `is null` on a member skips no file by its counts.
- **Elsewhere:** stock Spark's `n.i IS NULL` missed the same row. It asks the catalog nothing for that.
