# A clean-up of dangling deletes brought rows back

- **Found by** a tester, a model, in release 0.5.0.
- **Showed:** a partitioned table had equality deletes of an unpartitioned spec. Spark with Iceberg 1.11 ran `rewrite_data_files` with `remove-dangling-deletes`, and the ids went from [2] to [1, 2, 2].
- **Cause:** that release compares a delete only with the files of its own partition. `NeededDeletes` knew two other ways of dropping a needed delete, and not this one.
- **Fix:** [one rule on the result](../deletes-stay-with-their-files.md).
- **Test:** `KeptDeletesTest`, in which every kind of delete file failed before.
