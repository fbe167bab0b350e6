# Spark's `add_files` cannot bring back a deleted partition that PyIceberg wrote

- **Found by** the tester `v-files`, a model.
- **Showed:** in a warehouse that is a directory, PyIceberg wrote a partition and Spark deleted it. `add_files` on its folder got 422 with "Use that name", which Spark cannot do.
- **Cause:** PyIceberg writes `file:///`, and `add_files` turns that into `file:/`, which is a [second name](../second-names.md). By reading, `s3a://` meets the same.
- **Fix:** the message offers a copy too. The refusal stays, as a cost of BR31's fix, since it saves the file from a stock expiry.
- **Test:** `SecondNamesTest.aWriterThatCannotRespellADeletedFileIsToldToCopyIt`. It does not run Spark.
