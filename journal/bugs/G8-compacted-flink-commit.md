# An old Flink commit landed twice once its files were compacted

- **Found by** the tester `leads`, a model. [Two earlier fixes](G8-the-guards-forget.md) left it open.
- **Showed:** on three nodes, the first of ten checkpoints was sent again 30 hours after a rewrite and an expiry, and its row doubled.
- **Cause:** its record had lapsed. A writer's highest number stands for its lower ones, but a Flink job may count from 1 again.
- **Fix:** a Flink commit's record no longer lapses.
- **Test:** `ForgottenGuardsTest.anOldFlinkCommitWhoseFileWasCompacted`. It asked for a 422, and now for the replay that any other repeat gets.
  `CleanUpStatusTest.aFlinkCommitThatIsTooOldForItsRecordDoesNotLandAgain` now deletes the record itself.
- **Cost:** each Flink commit keeps a row on every node for its table's life, whatever the retention. With ids of 32 characters, 200 took 24,216 bytes before compression.
  That makes 64 MB a year for a sink that commits every minute.
- **Left:** commits from before a register but for each sink's last eight, and those whose records an earlier release let lapse (`anOldFlinkCommitFromBeforeARegister`).
  Nothing is left of one that has expired. Of one that has not, a register would have to read the manifests.
- **Rejected:** refusing a lower checkpoint whose files are old in storage. It rests on storage's clock, which `FileIO` shows only in listings, and would stop for good
  a job that counts from 1 and commits late.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). A commit from before a register now gets "cannot tell", if this catalog had the table.
