# Upkeep collapsed a map's repeated key

- **Found by** a tester, a model, with a Parquet file from PyArrow.
- **Showed:** Spark and PyIceberg read `{a: 1, a: 2}` before a round, and `{a: 2}` after it.
- **Cause:** Iceberg's generic readers put a map's entries in a Java map. Reading the new file back cannot see that, since it compares with what was read.
- **Not taken:** readers of our own that keep both entries. That is three formats' worth of code, for files that Parquet's specification calls invalid.
- **Fix:** a file with a map is read once more, without decoding its values in Parquet. If it stores more entries than were read, it is left alone. In Avro the keys themselves are compared.
- **Test:** `UpkeepTest.aFileWithAMapThatHasOneKeyTwiceStays`, in all three formats.
