# A dropped namespace's grants open the next namespace of its name

**Open,** rank 2. **Found by** a model, testing the fix of [BR61](BR61-grants-open-next-table.md). 60f72f1d has it too.

**How it showed.** A reader had `read` on the namespace `project`. An admin emptied and dropped it, then created `project` again with a new table.
The reader read that table's rows. It could not when the new namespace had another name.

**Cause.** A grant is stored by name, and `LeftGrants` marks only those on tables and views.

**Suggested fix,** not tried. Mark a namespace's grants at its drop, and end them before the name is created again, as a missing parent too.

**Test.** `LeftGrantsTest.aDroppedNamespacesGrantsOpenNoLaterNamespace`, expected to fail.
