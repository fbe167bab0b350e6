# A staging restore halted production, through a fence that its backup still owed

- **Found by** a tester, a model, on real processes, in [the fix for overlooked successors](successor-in-a-new-home-is-overlooked.md). No release had it.
- **Showed:** a standby was promoted while the east was down, and saved a backup. The catalog later moved back to the east. That backup was restored on copies, with `standby.origin.*` still set, and production halted in 2 of 2 runs.
- **Cause:** the row of an owed fence travels in backups. Whoever held it fenced all of the followed cluster's successors, and production had become one.
- **The same mistake elsewhere,** by reading: the promoted cluster looked for its own notice only in its own region. One that had been replaced from the old region, and was started again, would have halted its successor.
- **Fix:** only the cluster that was promoted fences successors, and not once either region has its notice. Any other fences just the clusters that the row names, as in 0.6.0.
- **Rejected,** and not built: naming the debtor in the row, and sparing its successors. That changes a row that 0.6.0 reads, and a copy would still halt clusters that nobody has named. Keeping an inherited debt open: staging would then write to production's storage for good.
- **Tests:** `PromotionTest.aDebtFromABackupSparesTheClusterThatTheCatalogHasMovedBackTo`, and the one after it.
- **Cost:** a restore of the promoted cluster during the outage, or a drill that takes over, does not fence a successor that the promotion could not see. It calls the region fenced, unless a note shows that successor's home to be out of reach. This is a known issue.
