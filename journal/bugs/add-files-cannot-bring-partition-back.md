# Spark's `add_files` cannot bring back a deleted partition that PyIceberg wrote

- **Found by** the tester `v-files`, a model.
- **Showed:** in a warehouse that is a directory, PyIceberg wrote a partition and Spark deleted it. `add_files` on its folder got 422 with "Use that name", which Spark cannot do.
- **Cause:** PyIceberg writes `file:///`, and `add_files` turns that into `file:/`, which is a [second name](../second-names.md). By reading, `s3a://` meets the same.
- **Open,** rank 3. It is a cost of BR31's fix.
- **Suggested fix:** keep the refusal, which saves the file from a stock expiry. Have its message offer a copy, a rollback or PyIceberg's `add_files`, as the known issues do.
- **Test:** `SecondNamesTest.aWriterThatCannotRespellADeletedFileIsToldToCopyIt`, expected to fail. It asks for that message, and does not run Spark.
