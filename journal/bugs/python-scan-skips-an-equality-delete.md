# A Python scan skipped an equality delete that applied

- **Found by** a model, at 58e5e88c, in a search for mistakes like [this one](python-revives-upserted-rows.md).
- **Showed:** a delete by `id` carried `kg` 9, and the row that it removed had `kg` 5. A scan for `kg = 5` passed over the delete.
- **Cause:** PyIceberg prunes a delete file by the metrics of all its columns, though only its keys decide what it removes.
- **Fix:** [A correction](../correcting-pyiceberg.md) prunes by the keys alone. The scan then meets PyIceberg's refusal of equality deletes.
- **Cost:** such a scan also raises where the removed rows would not have matched. Compaction ends that.
- **Left:** stock PyIceberg.
- **Test:** `test_only_its_keys_let_a_scan_skip_an_equality_delete` in `test_scans.py`.
