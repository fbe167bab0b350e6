# The rename of an unrelated table passes for a swap

It is what the fix of [BR61](BR61-grants-open-next-table.md) left. **Found by** a model, testing that fix. 60f72f1d has it too.

**How it showed.** A reader had `read` on `sales.orders`. An admin purged that table and renamed `hr.orders` to its name.
The reader read the moved table's rows. It could not when a second admin made the move.

**Cause.** For a day, any rename onto a name by the principal that freed it counts as a swap and keeps the name's grants.
The request does not say whether its table is a rebuild of the old one.

**Fix.** A move from another namespace is no swap. That is where a table crosses from one set of readers to another.

**Test.** `LeftGrantsTest.aMoveFromAnotherNamespaceIsNoSwap`.

**Cost.** A table that is rebuilt in a staging namespace needs one more rename, into the target's namespace, or its readers lose their grants on it.

**What that left.** Within a namespace, a swap and the rename of an unrelated table are the same two requests, and stock clients can add no consent to them.
A comparison of schemas would fail a rebuild that changes columns, and pass two tenants' tables of one layout.

## The second fix: no swap at all

In 0.6.0 the exception is deleted, with the note of who freed a name. A rename is judged like a create: grants open only the UUID that they were left by.
The consent that a rename cannot carry already had a form, which is a grant that is set while the name is free.

Looking for the rest of the kind found a register with `overwrite`, which kept all grants for any UUID. Ending them first was tried on paper: nodes end grants only on a free name,
since a second must pass before their copies lapse, and the old table's readers would be shut out even if the register then failed. So that register gets 400, and says to drop the table first.

One case stays, on purpose. Whoever brings the new table keeps the grant that allowed the request, its group's too, or a job that drops and creates its table could run only once.

**Tests.** `LeftGrantsTest.theyOpenNoTableThatIsSwappedIn`, `aViewsOpenNoLaterView` and `aRegisterOverwritesTheirTableOnlyWithItself`. They replace the tests that required a swap to keep grants.

**Cost.** A nightly swap for readers with grants on the table must set them again, or they must be on the namespace. A swap that ends grants takes a second longer.
