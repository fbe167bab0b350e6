# Misspelt properties were accepted

- **Found by** a model that tried the package as a platform team would.
- **Showed:** `waybill.manged=true` and `waybill.history.windw=200` were stored, and did nothing.
- **Fix:** a `waybill.*` name that is new to a table or namespace must be a known one, and the refusal names the nearest.
- **Not taken:** refusing only near misses, which lets `waybill.window` pass. Checking stored or registered names, which would strand their tables.
- **Cost:** a new property must be added to `PropertyNames`. My first list lacked the two that the compaction job sets, which I had taken for keys of a snapshot's summary.
- **Test:** `PropertyNamesTest`.
