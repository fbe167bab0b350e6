# Python's `add_files` stated a partition that the rows lacked

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** a null region read as `north`. Without bounds, every region read as null.
- **Cause:** PyIceberg goes by the bounds alone.
- **Fix:** [A correction](../correcting-pyiceberg.md) raises `ValueError` unless the column has bounds and no nulls, or only nulls.
- **Left:** stock PyIceberg.
- **Test:** `test_add_files_guesses_no_partition` in `test_inherited_bugs.py`.
