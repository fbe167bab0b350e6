# Release 60f72f1d served an upgraded store

- **Found by** the tester `t2-operator`, a model, at f14277df.
- **Showed:** after a downgrade in place, 60f72f1d turned ready and applied a key that another cluster had committed. The manual said that it could not open the store.
- **Cause:** later fixes added rows, such as those of `Gap`, and raised no format.
- **Fix:** the cluster's format rises to 3 once every member knows it, and 60f72f1d then halts.
- **Rejected without a trial:** raising the store's format. An old node could then not install an upgraded leader's checkpoint during a rolling upgrade.
- **Test:** `ClusterFormatTest.release60f72f1dDoesNotServeAnUpgradedCluster`, which fails without the fix.
- **Cost:** going back after a finished upgrade takes a restore, as the manual already said.

The same tester found that the first step of migrating.md failed if followed to the letter, since `warehouse` must name a directory above a table. The step now says so.
