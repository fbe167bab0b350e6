# Importing the package made a plain catalog's deletes miss rows

- **Found by** the tester `v2-python`, a model, in [the correction of old snapshots' filters](../correcting-pyiceberg.md). No release had it.
- **Showed:** after `price` was dropped and `cents` renamed to it, a delete or overwrite by `price` through a plain `RestCatalog` left the matching rows.
- **Cause:** PyIceberg plans a delete by a scan of its branch. The correction took that for a scan of an old snapshot, and bound the filter to the dropped column.
- **Fix:** a scan of a branch is filtered by today's columns, as in Iceberg's Java library.
- **Rejected without a trial:** leaving out every snapshot that heads a branch. A tag on it, or its id, would again be filtered by the wrong column.
- **Test:** `test_a_plain_catalogs_delete_goes_by_the_current_columns`, which fails without the fix.
