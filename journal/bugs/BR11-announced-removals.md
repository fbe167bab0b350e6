# BR11: A snapshot announced a removal that it did not make

- **Found by** a tester, a model. A reviewer, also a model, showed that the catalog can see it.
- **Showed:** two threads deleted 1 and 2 through one table object of stock PyIceberg. Both returned, and the table had 1, 2, 3 and 3.
- **Cause:** one delete chose its file, the other's commit replaced that file and moved the object on, and the first then built on the new head.
  Its list added a copy and removed nothing. [We had taken that](python-threads-double-rows.md) for a valid overwrite, but its summary still counts the removal.
- **Fix:** `Delta` answers 409 if a snapshot removes fewer data files than its summary says. That holds without added files too, since the delete
  would be acknowledged and lost. A snapshot that begins a history is exempt: the model of other writers showed that it may count files of another.
- **Tests:** `ClaimedRemovalsTest`, and the stock case of `test_a_delete_asserts_the_version_that_it_read_though_its_table_object_moves_on`, which was expected to fail.
- **Cost:** a PyIceberg overwrite that names a file which is gone already gets `CommitFailedException`, where it used to land.
