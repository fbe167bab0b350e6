# A kept entry that says ADDED doubles incremental reads

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** an appender merged another writer's manifest into its own, and left that entry ADDED under the other snapshot's id. An incremental scan over both planned the file twice. A full scan was right.
- **Cause:** the digest in `KeptFiles` leaves out an entry's status and snapshot id.
- **Fix:** `Delta.mislabelled` counts such an entry, so the catalog copies the manifest with the file as EXISTING, whoever wrote it. An appender gets a refusal instead, since it could choose a manifest that cannot be copied.
- **Not chosen:** requiring EXISTING only of appenders, which leaves the wrong read to any other careless writer. Refusing every writer, which would ban such a library's merges.
- **Left at first:** a manifest that the catalog cannot copy faithfully landed as it was, if its writer had `write`. Since 0.6.0 it gets 400, which bans only a library that both mislabels and writes such manifests.
  `UnseenLossesTest.oneInAManifestThatCannotBeCopiedIsRefused` got 200 before. A mislabelled removal in such a manifest still lands, since it doubles no read.
- **Test:** `UnseenLossesTest.aKeptEntryThatSaysAddedIsNotReadTwice`.
