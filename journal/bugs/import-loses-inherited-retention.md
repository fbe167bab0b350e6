# An import lost inherited retention

**Found by** a model that tested the operator's tools at 5982ddea. Release 60f72f1d has it too.

**How it showed.** The source kept a managed table for a year by its namespace's or its catalog's properties. The import exited
with 0, and the target expired a snapshot of six days.

**Cause.** The import copied properties only to new namespaces, and never read the source catalog's.

**Fix.** `InheritedRetention` compares what a table inherits on both sides before its register, and fails it with the properties
to set. Copying them would change the retention of the target's other tables, and could shorten it.

**Test.** `MigrationTest.aTableWaitsForTheRetentionThatItInherited`.

**Cost.** The import asks any source for `/v1/catalog`, and loads the properties above each namespace.
