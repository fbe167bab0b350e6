# An archived list of an old tag blocked every undrop

- **Found by** the tester `t5-operator`, a model.
- **Showed:** a table that took appends was dropped, and each undrop got 503 for the tag's list. A purge would have followed.
- **Cause:** an undrop reads each ref's list and manifests, and took every failure of storage for a passing one.
- **Fix:** it passes over a list or manifest at S3's `InvalidObjectState`, and still looks for the rest. Any other failure is a 503.
- **Test:** `BrokenSnapshotsTest.anUndropLandsWhateverStorageSaysAndOnlyAnArchivedTagIsPassedOver`, `anUndropStillLooksForTheOtherFiles`.
- **Cost:** files that only an archived one names are not looked for.
- **The rule:** a register still gets 503 there (`aRegisterWaitsUntilStorageHasThawedATagsList`). It must see every live file to refuse those that a purge is deleting, and it loses nothing by waiting for a thaw.
- **Since then** an undrop lands at any failure of storage, and [one search](../tables-that-come-back.md) follows it.
