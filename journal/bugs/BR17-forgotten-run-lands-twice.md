# An encrypted or forgotten run lands twice

- **Found by** models, before 60f72f1d.
- **Showed:** a writer's run or a Flink commit is compacted and expires in another catalog. After a register, its rerun lands. An encrypted Flink commit that is made again lands too.
- **Cause:** the registered file has no trace of the run, and the catalog cannot read an encrypted commit's files.
- **Open,** rank 2.
- **Suggested fix, untried:** answer 422 to an encrypted checkpoint that has landed and expired, and to an unrecorded one below the sink's last. A run that left no trace looks like any writer's first, so no fix is known for it.
- **Test:** `MisjudgedRerunsTest.aRunThatExpiredInAnotherCatalogLandsOnce`, `aFlinkCommitThatExpiredInAnotherCatalogLandsOnce` and `ForgottenGuardsTest.anEncryptedFlinkCommitThatIsSentAgainLandsOnlyOnce`.
