# Steps that their own transaction expired escape the checks

- **Found by** models, before 60f72f1d.
- **Showed:** a file that such steps added and compacted lands again, and deleted rows come back through two such compactions. After a register and a failover, a list that leaves out a file of its base lands.
- **Cause:** the library deletes those steps' manifests, and its base's list, before the catalog can read them.
- **Open,** rank 2.
- **Suggested fix, untried:** record a registered head's files as a commit does. For the steps none is known, since a refusal breaks the table.
- **Test:** two in `ExpiringExtrasTest`, and `UnseenLossesTest.anExpiringTransactionWhoseListLosesAFileIsRefusedAfterARegister`.
