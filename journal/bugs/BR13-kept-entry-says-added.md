# A kept entry that says ADDED doubles incremental reads

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** an appender merged another writer's manifest into its own, and left that entry ADDED under the other snapshot's id. An incremental scan over both planned the file twice. A full scan was right.
- **Cause:** the digest in `KeptFiles` leaves out an entry's status and snapshot id.
- **Open,** rank 2.
- **Suggested fix, untried:** require EXISTING of every kept entry.
- **Test:** `UnseenLossesTest.aKeptEntryThatSaysAddedIsNotReadTwice`.
