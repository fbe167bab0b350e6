# A writer could not set the metrics of a column named `impl`

- **Found by** the tester of [BR60's fix](BR60-property-steers-readers.md), a model. That fix brought it.
- **Showed:** `write.metadata.metrics.column.impl` got 403 from a writer.
- **Cause:** `ClientSettings` took every name that ends in `.impl` for a class to load.
- **Fix:** Iceberg's properties of one column are no client settings. The same tester saw that a name with a space around it passed the guard, though no effect was shown, so names are now trimmed first.
- **Test:** `aColumnsNameMakesNoSetting` and `spacesHideNoSetting` in `ClientSettingsTest`, which failed before.
- **Cost:** none.
