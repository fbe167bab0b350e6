# A Python delete brought back rows that Flink had replaced

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** Flink upserted key 3, Python deleted key 1 of the same file, and key 3 then had both rows.
- **Cause:** PyIceberg refuses equality deletes, but first skips those that its filter does not match. It then copies the whole file under a new sequence number.
- **Fix:** the package raises `ValueError` if a later equality delete may reach a file that it has copied. That also refuses a copy whose rows the delete does not match.
- **Stock PyIceberg** gets 400 from the catalog for such a rewrite, by `UnseenDeletes.requireNoneByEquality`. That includes a later release which applies them, until `Sender` knows of it.
- **Test:** `test_a_delete_brings_back_no_row_of_an_equality_delete` in `test_inherited_bugs.py`.
