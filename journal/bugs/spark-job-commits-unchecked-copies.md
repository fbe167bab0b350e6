# The Spark job passed encrypted files, and committed its copies unchecked

- **Found by** a model that read the guard. No script had shown a loss by either, but the job's [misreading of milliseconds](rewrites-change-times.md) was of the kind that the missing check finds.
- **Cause:** the guard could not read an encrypted footer, and let the file through. And the job sees no rows, so it had nothing like upkeep's `Census`.
- **Fix:** encrypted tables, data files and files with encrypted deletes are left alone. Neither Iceberg 1.12's REST client nor ours gives a table an encryption manager, so the job could not have read them or encrypted their copies.
  `Audit` holds the footers of each commit's new files against the old files' rows, counts and bounds. A commit that disagrees is not sent, its files are deleted, and the table is reported as failed.
- **Not taken:** reading the rows on the driver, which would check another reader than Spark's, on one machine. Reading the old footers again at the commit would keep no state, but doubles the requests while writers can spoil the round.
- **Cost:** one footer read for each new file, and four bytes of the driver's heap for each old file and column. One file with wrong statistics fails the table's visit, and holds back the files of its commit until upkeep compacts them.
- **Limits:** bounds are shared by a round's files of one partition, so a wrong value inside another file's range passes. With deletes, only a gain is noticed. A column is not compared if one of the files states nothing of it, as Avro never does.
- **Tests:** `AuditTest`, and `CompactionJobTest.theJobLeavesAnEncryptedFileAndCommitsNoCopyThatItsWritersContradict`.
- **A planted fault:** in a build with the vectorized reader turned on again, the tester's script for milliseconds ended with that table `failed` and its rows unchanged, in one run of one.
