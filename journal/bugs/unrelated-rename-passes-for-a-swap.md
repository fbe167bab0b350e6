# The rename of an unrelated table passes for a swap

**Open,** rank 2. It is what the fix of [BR61](BR61-grants-open-next-table.md) left. **Found by** a model, testing that fix. 60f72f1d has it too.

**How it showed.** A reader had `read` on `sales.orders`. An admin purged that table and renamed `hr.orders` to its name.
The reader read the moved table's rows. It could not when a second admin made the move.

**Cause.** For a day, any rename onto a name by the principal that freed it counts as a swap and keeps the name's grants.
The request does not say whether its table is a rebuild of the old one.

**Suggested fix,** not tried. Count no move from another namespace as a swap. That would cut off the readers of a table that is rebuilt in a staging namespace,
and leave the bug within one namespace. Closing it wholly needs the caller's consent to pass the grants on.

**Test.** `LeftGrantsTest.aMoveFromAnotherNamespaceIsNoSwap`, expected to fail.
