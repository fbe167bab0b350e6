# Python filtered an old snapshot by another column than it showed

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-loses-nested-values.md).
- **Showed:** after `kg` was dropped and added again, an old snapshot showed a row with `kg` 5, but none for `kg = 5`.
- **Cause:** PyIceberg selects by the snapshot's schema, and binds the filter to the current one.
- **Fix:** [A correction](../correcting-pyiceberg.md) binds the filter to the snapshot's schema if one of its names meant another column there.
- **Not chosen:** always binding to that schema, which would refuse a filter by a renamed column's new name.
- **Left:** stock PyIceberg.
- **Test:** `test_an_old_snapshot_is_filtered_by_its_own_columns` in `test_scans.py`.
