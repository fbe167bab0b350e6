# An undrop refused a table that lacked only its metadata file

- **Found by:** the tester `t5-operator`, a model, on real nodes.
- **Showed:** a restored cluster refused the undrop, and purged the table's data after its takeover.
- **Cause:** the search for missing files counted the metadata file, which the rows can replace.
- **Fix:** it no longer does, and the undrop gives the table a new one. `JanitorTest` had expected the 422, and lost that case.
- **Test:** `UndropTest.aTableThatLacksOnlyItsMetadataFileGetsANewOne`, which failed without the fix.
- **Cost:** an empty table that an engine has purged can be brought back.
