# An archived list of an old tag blocked every undrop

- **Found by** the tester `t5-operator`, a model.
- **Showed:** a table that took appends was dropped, and each undrop got 503 for the tag's list. A purge would have followed.
- **Cause:** an undrop reads each ref's list and manifests, and took every failure of storage for a passing one.
- **Fix:** it passes over a list or manifest at S3's `InvalidObjectState`, and still looks for the rest. Any other failure is a 503.
- **Test:** `BrokenSnapshotsTest.norDoesAnArchivedTagKeepOneFromBeingUndropped`, `anUndropStillLooksForTheOtherFiles`.
- **Cost:** files that only an archived one names are not looked for.
- **Open:** a register still gets 503 there (`norFromBeingRegistered`). It must see every live file to refuse those that a purge is deleting, and it loses nothing by waiting for a thaw.
