# A second import undid a rollback, a tag or a schema change

- **Found by** the tester `t2-operator`, a model, on real processes. It is a hole in BR30's fix.
- **Showed:** five imported tables and a view each got one commit, and were dropped. A second import brought all back without it.
- **Cause:** `Predecessors` asked only whether the file had each head's snapshot. Views were not compared at all.
- **Fix:** a register also compares [the table's last change](../lossy-registers.md#stale-files), and a view's file must have the dropped view's last version.
- **Test:** `LossyRegisterTest.aFileThatLacksACommitOfAnyKindIsRefused`, `aForkThatLacksARenamedColumnIsRefused` and `anEarlierFileDoesNotTakeADroppedViewsPlace`. The tester's case holds.
- **Cost:** one more small row for good for each changed table that is dropped without a purge, and for each replaced view that is dropped.
- **Open until [0.6.0](register-without-descent.md):** a later fork whose metadata log has moved on looks just like a table that left and was changed elsewhere. Refusing it would refuse every table that returns after 100 commits.
  `LossyRegisterTest.soIsOneWhoseMetadataLogHasMovedOn` was expected to fail. A view's return to an earlier version was not compared either.
