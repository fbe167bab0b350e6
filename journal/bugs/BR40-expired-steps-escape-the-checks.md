# Steps that their own transaction expired escape the checks

- **Found by** models, before 60f72f1d.
- **Showed:** a file that such steps added and compacted lands again, and deleted rows come back through two such compactions. After a register and a failover, a list that leaves out a file of its base lands.
- **Cause:** the library deletes those steps' manifests, and its base's list, before the catalog can read them.
- **Fix,** of the last case: a register stores each head's count of live files, as a commit does. It had read those lists anyway.
- **Test:** `UnseenLossesTest.anExpiringTransactionWhoseListLosesAFileIsRefusedAfterARegister`, an expected failure before.
- **Open,** rank 2: the first two cases, each an expected failure in `ExpiringExtrasTest`, and a base that has no count.

## Why the steps have no fix

| Case | What the catalog would need | Where it was |
| --- | --- | --- |
| A compacted file is added again | The file's name | Only in manifests that are deleted before the first request. To the catalog, the later append adds a new file |
| Deleted rows come back | The data sequence number of the first compaction's output | Likewise. No summary has it, and the second compaction's output gets a new one |

So a harmful transaction and a sound one differ in nothing that is left. Refusing both would break the sound one's table, whose head it has deleted.
