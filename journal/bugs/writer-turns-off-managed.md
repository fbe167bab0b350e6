# Any writer could turn off a table's protection

- **Found by** a model that tried the package as a platform team would.
- **Showed:** with `write` alone, it set `waybill.managed=false` under a managed namespace, expired snapshots and deleted a data file.
- **Cause:** `write` allowed any commit, and a table's own property covers its namespace's.
- **Fix:** [only an admin may loosen the settings in force](../protection.md).
- **Tests:** `ProtectionTest`, and `GroupsAndCreatorsTest.onlyAnAdminOfATableEndsItsProtectionThroughAnyNode`.
