# Open finds in writers' runs and in censuses

The tester `t5-census`, a model, showed each on real nodes. The causes are its reading of the code. No fix was tried.
Another model wrote the `@ExpectedToFail` tests, and saw each fail with the status below.

Three are new since d2cc0ff, each brought by a fix. Those fixes stay: the old bugs doubled rows, and the new ones refuse
or stall. The other three are gaps that a fix left, and d2cc0ff has them too.

| Showed | Origin | Cause | Test |
| --- | --- | --- | --- |
| A run waits on `audit`, main's older snapshots expire, and the table is registered. The cherry-pick gets 422, and so does a rerun. A fuzzer met such a refusal in 16 of 90 histories | Caused by b8848a67 | The register does not carry over which retained snapshots are behind each hole, so `Ancestry.contains` says UNKNOWN of the source | `PickedRunsTest.aRunThatWaitedOnAuditThroughAnExpiryAndARegisterIsPicked` |
| After a register of a table with 40 branches whose parent has expired, the rerun of a discarded run gets 422 | Caused by 80939898 | `InheritedRuns.highestIn` falls back to `highestEver`, which counts discarded runs and those after the registered file | `RegisteredRunsTest.aDiscardedRunLandsAgainThoughManyBranchesHaveOutlivedTheirParent` |
| A stale replacement of a table that has lost a manifest gets 503 at each sending. d2cc0ff answers 409 | Caused by 8d9e6b00 | `Repeats.requireNoneReplaced` needs main's whole census. A 422 would do where there is none | `LostManifestsTest.aReplacementThatLosesARaceIsRefused` |
| Main is rolled back past a later run to a run's first snapshot. A day after that expires, the rerun gets 200 and doubles the part | Gap in 403ee725 | `RunParts.requireNone` asks only `receiptOf`, and not the lapsed spans | `HalfRunsTest.aPartIsKnownDaysAfterItHasExpiredThoughALaterRunWasRolledBack` |
| A manifest is cut short at the end of an Avro block when the census is taken, and is put back. For up to 23 hours its live file gets 200 again | Gap in 8d9e6b00 | `CensusTaker` compares neither the live entries nor the length with the list's | `LostManifestsTest.oneThatIsCutShortAtTheEndOfABlockDoesNotPassForWhole` |
| Two commits at once, each to 300 idle branches of one table, both get 503 at each of three sendings. On d2cc0ff one such commit is enough | Gap in 953be47e | The list holds 256 + 299 censuses, so each commit pushes out the other's | None: it needs the two commits held in step |

The three finds about censuses are closed: the stale replacement and the two large commits in [refusals and live files](../refusals-and-live-files.md),
and the manifest that was cut short in [storage's answers](../storage-answers.md).

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). The first two finds are now required "cannot tell" answers, and the fourth is fixed.
