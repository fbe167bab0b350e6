# A Python run kept no number on a branch where it found nothing

- **Found by:** the tester `t5-clients`, a model, on a real node.
- **Showed:** a transaction deleted on two branches and found rows on one. Its rerun deleted later rows of the other.
- **Cause:** the empty snapshot that keeps a number was added only if no snapshot at all named a writer. An idle `update_snapshot().delete()` never got one.
- **Fix:** runs are noted by writer and branch, and each without a snapshot gets an empty one, unless the transaction removes that branch.
- **Tests:** `test_a_run_keeps_its_number_on_a_branch_where_it_found_nothing` and `test_a_delete_by_predicate_that_found_nothing_stops_its_rerun`, which failed without the fix.
- **Cost:** one more snapshot for each such branch.
