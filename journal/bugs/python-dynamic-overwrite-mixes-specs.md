# Python's dynamic overwrite deleted another partition's rows

- **Found by:** the tester `t5-clients`, a model, on a real node.
- **Showed:** after a change of spec, `dynamic_partition_overwrite` in an open transaction deleted a row of another partition, and filters missed its own row.
- **Cause:** PyIceberg partitions the new rows by the table object's spec, and builds the filter and manifest by the transaction's. Pinning a transaction's version made a rival's change part them too.
- **Fix:** that call sees a copy of the table object with the transaction's metadata. `add_files` still looks for duplicates in the table object, and the catalog checks those again.
- **Test:** `test_a_dynamic_overwrite_partitions_its_rows_by_its_transactions_spec`, which failed without the fix.
- **Cost:** none.
