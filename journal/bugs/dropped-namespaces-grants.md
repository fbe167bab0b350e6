# A dropped namespace's grants open the next namespace of its name

**Found by** a model, testing the fix of [BR61](BR61-grants-open-next-table.md). 60f72f1d has it too.

**How it showed.** A reader had `read` on the namespace `project`. An admin emptied and dropped it, then created `project` again with a new table.
The reader read that table's rows. It could not when the new namespace had another name.

**Cause.** A grant is stored by name, and `LeftGrants` marks only those on tables and views.

**Fix.** A namespace's drop marks its grants as a table's does. They end before the name is created again, as a missing parent too. One that is set while the name is free stays.

**Test.** `LeftGrantsTest.aDroppedNamespacesGrantsOpenNoLaterNamespace` and `aDroppedParentThatComesBackWithAChildIsOpenOnlyIfGrantedSince`.

**Cost.** A job that drops a namespace and creates it again waits a second, and must grant its readers again. Drops by an earlier release left no marks.
