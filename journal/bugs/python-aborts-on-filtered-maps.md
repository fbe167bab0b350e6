# Python aborts when it filters rows that have a map

- **Found by** a model, as a tester.
- **Showed:** a filtered `to_arrow_batch_reader`, and so an upsert, ended the process with "Map array keys array should have no nulls". Stock PyIceberg's reader gave the rows.
- **Cause:** a filter leaves a bitmap of nulls on a map's keys, and the package rebuilt the map from those. PyArrow 25 aborts at the reader's cast of such a map.
- **Fix:** `_Projection.map` copies the keys, which drops the bitmap.
- **Tests:** `test_a_batch_reader_filters_rows_with_maps` and `test_an_upsert_updates_a_map`.
- **Cost:** one copy of the keys at each read or write. That was not timed.
