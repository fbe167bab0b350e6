# BR61: a renamed table's grants opened the next table of its name

**Found by** a model, testing grants on a secured node. It was known, and [KS5](KS5-stale-grants.md) had left it.

**How it showed.** A reader had `read` on `sales.orders`. An admin renamed that table and created another under the name. The reader read the new one's rows.
Drops, unregisters and views had the same fault.

**Cause.** A grant is stored by name, and nothing recorded which table it had been for.

**Fix.** The command that frees a name marks each grant on it with the departing UUID (`LeftGrants`). No other table or view gets the name while a mark stands.
The catalog hands such a request back. Its node ends the grants, waits the second for which nodes trust their copies of the rules, removes the marks, and sends it again.
The marks go last, so a resend or a rival cannot get in during that second. No notice of a revocation is written: a restore that brings the old table back should bring its grants too.

A rename by the principal that freed the name, within a day, is a swap and keeps the grants. The catalog cannot tell it from that principal's rename of an unrelated table.

| Option that was not built | Against it |
| --- | --- |
| Grants move with the table | After a swap, readers would have the retired table and not the rebuilt one |
| Grants are copied to the new name too | A rename into a closed namespace would no longer close a table, and a revocation would miss the copies |
| The create's own command deletes the grants | For a second, other nodes would open the new table, and vend keys that last an hour |
| Refuse the create until an admin revokes | Stops a job that may do all that it asks |
| Any rename onto the name is a swap | Leaves the bug for whoever creates under one name and publishes under another |

**Test.** `LeftGrantsTest`, on three nodes. Nine of its fifteen cases failed without the fix. The others keep swaps, undrops and grants in advance working.

**Cost.**

- A job that drops a table and creates it again must grant its readers again.
- A request that ends grants takes a second longer.
- On a cluster with grants, a rename or drop reads two rows for each principal and group that has one, and is tried again if access changes meanwhile. Speed was not measured.
- One row for each grant that is left, until its name is used or it is set again.

**Not covered.** Grants that an earlier release left behind look like grants in advance, and stay. An old node neither sets marks nor obeys them.
