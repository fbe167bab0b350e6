# An import lost the inherited gc.enabled of a table with a window

**Found by** a model that tested the fixes of registers and imports.

**How it showed.** The source's catalog had `gc.enabled=false`. A table with a window was imported with exit status 0, and lost that protection.

**Cause.** A window shows `gc.enabled=false`, which the check took for the table's own. The register then removed it.

**Fix.** The check asks `WindowProperties` which properties are the table's own.

**Test.** `MigrationTest.aWindowsPropertyDoesNotPassForTheTablesOwn`, which failed first.
