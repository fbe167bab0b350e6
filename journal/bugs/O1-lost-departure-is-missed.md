# A restored cluster missed a departure in three more ways

| Found by | Showed | Cause | Fix | Test in `FilesOfABackupTest` |
| --- | --- | --- | --- | --- |
| The fixer `deletion`, a model, by reading, and the tester `t3-operator`, a model | Once a copy had been unregistered too, the restored cluster deleted the lists of a table that had left | The copy's departure took the lost one's number | A notice holds its table's id. Another table's departure leaves that number unused | `aLaterDepartureDoesNotMakeARestoredClusterForgetTheOneThatItHasLost` |
| The tester `t3-operator`, a model | It did so too if another `warehouse` location had been put first | Notices were sought only in the first | They are sought in all | `aLostDepartureIsFoundThoughAnotherLocationHasBeenPutFirst` |
| The same tester | A purge deleted a file that a table of another UUID had taken along | The backup never knew that table | A departure counts for each table in its directories too, up to 1,000 | `DepartedTablesTest.aRestoredPurgeSparesDirectoriesOfATableThatLeftOnceItsNeighbourWasErased` |

The counts have since been [replaced](O1-departure-notices-are-counted-off.md), and these costs with them.

- **Cost:** an unregister reads each location once for each such UUID, and gets 503 if one of them leaves at the same moment.
  A restored cluster that has lost a departure deletes no file of those neighbours, whether or not they shared one. A notice of an earlier release has no id,
  so a restored cluster that has lost it never deletes files under that UUID again.
