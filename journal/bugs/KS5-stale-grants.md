# Grants stay with a name, and a restore brings revoked ones back

- **Found by** a model, reading the manual. The first was fixed later, as [BR61](BR61-grants-open-next-table.md).

## A rename

The manual promises just this: a grant "goes with the name: a renamed table leaves its grants behind". Released clusters' grants were set by that rule.
No change was made, since each would break it, and legal work with it:

| If a rename | Then |
| --- | --- |
| Took the grants along | A job that builds `t_new`, renames `t` to `t_old` and `t_new` to `t` would leave its readers on `t_old` after every run. So would an unregister and register |
| Dropped the old name's grants | The same job would lock its readers out |
| Were refused onto a name that has grants | The same job would fail between its two renames, with no table under the name |

Nobody gains by it what they could not have had: to rename a table onto a name takes `admin` on that table, which also allows granting it to anyone.
On a real node, the name's reader, the name's admin and a writer of the namespace each got 403 for such a rename. The reader got 403 for the table that had moved away, and 200 after the job's swap.
What remains is an admin who forgets a name's grants, or a writer who creates a table under it. `waybill grant list` shows them.

## A restore

- **Cause:** the backup was all that was left of the ledger, so the restored cluster could not know what had been revoked afterwards.
- **Fix:** each revocation, removal and new secret first leaves a numbered notice in the warehouse (`Revocations`). Before it admits anyone, a
  restored cluster looks for the next notice of each of its grants, secrets and principals, and takes away those that have one.
  That a revocation then needs storage had ruled this out, but by now every change does.
- **Test:** `StaleGrantsTest.aRevocationOutlivesARestore`, `RevocationsTest`.
- **Cost:** a file and a row for each revocation, and after a restore one read of storage for each grant and two for each principal. A grant
  that was only lowered is taken away whole, and a rotated secret must be rotated again. A revocation that failed, or was made on a drill, counts too.
- **Rejected:** the new level or secret in the notice. Engines can write to the warehouse, and a forged notice must give nothing.
- **Left:** revocations by earlier releases have no notice, and whoever can delete under `_waybill/` can remove one.
