# Every staged create got 500

- **Found by** a model, when Spark's `CREATE TABLE AS SELECT` failed in the set-up of another bug's script. It came with 4a488047, and no release has it.
- **Showed:** a commit that creates its table got 500, from a `NullPointerException` in `Draft.definition`.
- **Cause:** `ExpiryCleanUp.admit` runs before a request's updates, and had begun to hand files to the collector. That reads the table's definition, which a new table does not have yet.
- **Fix:** b7b84e7d. It returns at once for a new table, which has nothing to expire.
- **Test:** it has none of its own. `OtherChangesTest.aRunThatCreatedItsTableKeepsItsSteps` commits a staged create, but was not run without the fix.
