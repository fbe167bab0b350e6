# A Python delete brought back rows that Flink had replaced

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** Flink upserted key 3, Python deleted key 1 of the same file, and key 3 then had both rows.
- **Cause:** PyIceberg refuses equality deletes, but first skips those that its filter does not match. It then copies the whole file under a new sequence number.
- **First fix:** the package raised if a later equality delete lay in the partition of a copied file. The tester `v2-python`, a model, found that this refused deletes of far-away keys. The catalog's rule also goes by the bounds, so the package's was taken out.
- **Fix:** either client gets 400 from the catalog for such a rewrite, by `UnseenDeletes.requireNoneByEquality`. That includes a later release which applies them, until `Sender` knows of it.
- **Test:** `test_a_delete_brings_back_no_row_of_an_equality_delete` in `test_inherited_bugs.py`.
