# A request that removes a live file and adds it again gets 409

- **Found by** the tester `t4-core`, a model. No answer both lets a stock client retry and forbids its clean-up, so it [gets 422](BR41-refusal-invites-a-harmful-clean-up.md), the first way out below.
- **Test:** `CleanUpStatusTest.aFileThatALosingRequestRemovesAndAddsAgain`.

The fixer, a model too, read Iceberg 1.10.1:

| Where | What it does |
| --- | --- |
| `ErrorHandlers.CommitErrorHandler` | Throws `CommitFailedException` at a 409 and at nothing else. It ignores the error's type |
| `SnapshotProducer.commit`, `BaseTransaction.commitSimpleTransaction` | Retry only on that exception. Unlike a replacement's, the retry is rebuilt on the new head, and can land |
| `CommitFailedException` | Is a `CleanableFailure`, which is the caller's leave to delete its files. So it is in 1.5.2 and 1.12.0 |

| Way out | Its fault |
| --- | --- |
| 422 at every loss | The change would fail at its first race |
| 422 only at the last try, counted against `commit.retry.num-retries` | Any 409 can be the last answer. The rebuild may throw a `ValidationException`, which is cleanable too, or the total time may run out, and the catalog hears of neither |
| Rebase it, so that it does not lose | Its requirement has failed, and the request does not say what its writer validated |

The library's own clean-up deletes manifests and lists, never data files. The risk is from a caller that deletes every file that it added, though the same commit removes one as live.
