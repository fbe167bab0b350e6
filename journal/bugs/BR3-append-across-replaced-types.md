# An INSERT landed across a REPLACE with other types

- **Found by** the tester `engines`, a model.
- **Showed:** with `decimal(10,2)` replaced by `decimal(10,4)` under an INSERT, 12.34 read as 0.1234. With `int` replaced by `string`, scans failed.
- **Cause:** a replace keeps a column's id by its name. Iceberg's library gives its snapshot the schema that the table has at the commit. Our client got a
  rightful 409, and sent the same files again under the new schema's id.
- **Fix:** a table remembers the types that its columns have lost (`FormerTypes`). If it has any, `NewFileTypes` reads the schema out of each new Parquet, ORC
  or Avro file, and answers 400 for one of a lost type. Our client throws `ValidationException` rather than relabel, also across a new required column.
  The broken side branch is closed with [BR2](BR2-forbidden-type-change.md). [The options](../schemas-that-read-their-files.md).
- **Test:** `ReplacedTypesTest`, with real files of 20 types in three formats. The differential test's reference now expects both refusals.
- **Cost:** one new kind of row, `T`. Every commit looks for it. A table that has it makes two or three more requests to storage for each new file, for good.
  Neither was timed. The catalog now depends on Parquet's and ORC's footer structures.
- **Files that show no types** still landed after the first fix, in `ReadableSchemasTest.aFileThatDoesNotShowItsTypesIsRefusedAcrossAReplace`. A file without field ids is now read through the table's
  name mapping, or else by its columns' names. One that the catalog cannot read is refused. An encrypted table hides even its manifests, so there the change of type is refused, as is a newly required column.
  Refusing its later commits instead would have stopped the table for good. Tests whose stand-in files follow such a change now give them an Avro header.
- **Types lost before a register or under an earlier release** were not remembered. `FormerTypes.recover` now finds them in the schemas that the table still has, at its next commit, which serves both cases.
  It stores them with a hash of the schemas, so that it searches again only after an old node's change. That costs one more row to read for each commit. `ReadableSchemasTest.aFileOfATypeThatWasLostBeforeARegisterIsRefused` failed before.
- **Left:** `check-data-files=false` reads no file. A schema that was removed before that commit leaves no trace, and only reading every new file of every table would cover it.
  The first fix also missed [columns that become required](write-across-a-required-column.md).
