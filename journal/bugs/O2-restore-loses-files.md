# A restore purged a live table, or named files that were gone

- **Found by** the tester `operator`, a model.
- **Showed:** undrop was refused in a cluster restored 26 hours after a drop, and the takeover purged the table. A backup four hours old named a deleted list. A save without a majority exited 0.
- **Cause:** the day of grace ran on while deletions waited, and deletions knew nothing of backups.
- **Fix:** any drop can be undone until the takeover. A save holds deletions back (`BackupHolds`) until an hour after the next, or for 49 hours. A save with a caveat exits 1.
- **Test:** `SparedFilesTest`, `RecoveryRunbookTest`.
- **Cost:** with nightly backups, expired files and their rows stay for a day, not an hour. A row is about 180 bytes, and an append leaves about two, so a cluster that
  expires at the peak should save more often. That is counted, not measured.
- **Left at first:** a backup that is older than its hold can name deleted files. The restored cluster now looks for them in [one search](../tables-that-come-back.md).
