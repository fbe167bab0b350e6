# A Flink savepoint's files land twice

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** real Flink writes two rows to a managed table, takes a savepoint, commits at the next checkpoint and is cancelled. The rows are deleted and old snapshots expire. A restore from the savepoint brought them back, with either client.
  If they are not deleted, the restore fails with `AlreadyCommittedException`. A stop with a savepoint is right.
- **Cause:** a savepoint's files land under the next checkpoint's number, and a restore sends them under the savepoint's. `SinkCheckpoints.flinkRun` hashes the number with the files, so the run looks new.
- **Fix:** some of each commit's files are *witnesses*, whose landings are recorded for good under no number (`Witnesses`). A sink never splits a checkpoint's files, so a commit with the next number needs one witness.
  One that skips a number may hold a savepoint's files, so all its files are witnesses. A commit whose files are all witnesses on its branch is done, which lets the restore succeed. One with some gets "cannot tell".
  Where witnesses are missing (before an upgrade or a register, past 1,000 in a commit, under encryption), a number at or below the sink's last gets "cannot tell" if the sink cannot find that last commit.
- **Rejected:** "cannot tell" for every number below the sink's highest. It fails the restore, and stops each job that counts from 1 again under a fixed id. A record of every file costs a row for each file, for good.
- **Cost:** one more row for each Flink commit, or one for each file if it skips a number, and two look-ups a file. Not measured.
- **Too few witnesses:** a job that counts from 1 again, and whose first commit both holds a savepoint and has the number after the earlier job's last, gets only one. A test brought a deleted file back so, by both routes.
  Nothing in that commit shows it, so 0.6.0 judges the restore: a number below the sink's last, while that commit is out of the sink's sight, gets "cannot tell" if storage dates a file before that commit. A new job's files are younger.
  Appends now date their files on demand, as standard commits did. Where storage cannot list, refusing would stop every job that counts from 1 again, so that case is an expected failure (`soItIsIfStorageDoesNotDateThem`).
- **Test:** `MisjudgedRerunsTest.aRestoreFromASavepointBringsNoDeletedRowsBack` and `FlinkSavepointsTest`, which send the sink's commits without Flink.
  Flink 2.1's version 1 sink ran the case once with each client, with `s3.delete-enabled=false` as on a managed table. Without the fix a deleted file came back. With it none did, and the job went on.
