# The rename of an unrelated table passes for a swap

It is what the fix of [BR61](BR61-grants-open-next-table.md) left. **Found by** a model, testing that fix. 60f72f1d has it too.

**How it showed.** A reader had `read` on `sales.orders`. An admin purged that table and renamed `hr.orders` to its name.
The reader read the moved table's rows. It could not when a second admin made the move.

**Cause.** For a day, any rename onto a name by the principal that freed it counts as a swap and keeps the name's grants.
The request does not say whether its table is a rebuild of the old one.

**Fix.** A move from another namespace is no swap. That is where a table crosses from one set of readers to another.

**Test.** `LeftGrantsTest.aMoveFromAnotherNamespaceIsNoSwap`.

**Cost.** A table that is rebuilt in a staging namespace needs one more rename, into the target's namespace, or its readers lose their grants on it.

**What stays open.** Within a namespace, a swap and the rename of an unrelated table are the same two requests, and stock clients can add no consent to them.
A comparison of schemas would fail a rebuild that changes columns, and pass two tenants' tables of one layout.
