# No snapshot of a staged Python overwrite held its result

- **Found by** a model, at 58e5e88c, from a lead of the tester `t2-engines`, also a model.
- **Showed:** after an overwrite or upsert with `branch=None`, the last snapshot had the old rows beside the new.
- **Cause:** PyIceberg builds each snapshot of the call on main.
- **Fix:** within one call, each staged snapshot is the parent of the next. Separate calls still start from main.
- **Not chosen:** refusing `branch=None`, which is legal work.
- **Left:** stock PyIceberg.
- **Test:** `test_the_last_snapshot_of_a_staged_write_has_its_result` in `test_scans.py`.
