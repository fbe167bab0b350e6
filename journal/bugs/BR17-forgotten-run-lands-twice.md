# An encrypted or forgotten run lands twice

- **Found by** models, before 60f72f1d.
- **Showed:** a writer's run or a Flink commit is compacted and expires in another catalog. After a register, its rerun lands. An encrypted Flink commit that is made again lands too.
- **Cause:** the registered file has no trace of the run, and the catalog cannot read an encrypted commit's files.
- **Fix, for encrypted commits:** the checkpoint and the summary's `added-` counts and bytes are recorded for good, and a second commit with the same gets "cannot tell". So does any checkpoint at or below the sink's last,
  once the sink cannot find that commit. That [rule](flink-savepoint-lands-twice.md) also covers commits that an early release or another catalog forgot, if any commit of the sink is known.
- **Cost:** two encrypted commits of one checkpoint with equal counts and bytes cannot both land. `RerunsTest.flinkCommitsWhoseFilesAreEncryptedAreNotTakenForEachOther` sent the very requests of the test below, and now gives its commits different sizes.
- **Test:** `ForgottenGuardsTest.anEncryptedFlinkCommitThatIsSentAgainLandsOnlyOnce`.
- **Open,** rank 2, where the registered file has no trace of the writer or sink.
- **Why no record can fix that:** take two tables in another catalog with the same history, except that one expired snapshot named the run in the first table and nothing in the second. They register with the same bytes.
  The same request must then be refused on the first and land on the second. "Cannot tell" would apply to every writer and job id that the table has not seen, for good, so its remedy of a new name would not work.
- **Fix, for Flink only:** its rerun names the old files. A register records when the last gap in the file's history ended (`UnseenHistory`). An unknown sink's commit gets "cannot tell" if storage dates one of its files before that.
  The register's own time was not chosen, since it would also stop a new job whose first checkpoint waits across the move.
- **Its cost:** one row, and one listing for each file of a sink's first commit to such a table.
- **It misses** files that a move has copied, storage that cannot list, a writer's clock that is behind by more than the gap, and tables that an earlier release registered.
- **Tests:** `MisjudgedRerunsTest.aFlinkCommitThatExpiredInAnotherCatalogLandsOnce`, now on storage that lists. `aRunThatExpiredInAnotherCatalogLandsOnce` is expected to fail.
