# An erasure says "gone" after a staged removal is cherry-picked

- **Found by** a tester, a model, in the erasure's fix for branches.
- **Shows:** a staged overwrite removes a row, the erasure is asked for, and `publish_changes` follows an append. The report reached "gone" with the row's text in a manifest's bounds (3 of 3 runs), and with a tag also in its data file (2 of 2).
- **Cause:** a cherry-pick makes a new snapshot on the clean one, so `isBuiltOn` takes it for clean. The staged original only has to expire.
- **Fix:** each cherry-pick leaves a row with its own serial and its source's (`CherryPicks`), since both may have expired by the time of the report. If one spans the request, the report names that and asks for a new request.
  Appends count too, since one can bring back rows that had been rolled back. A request that was made beside a node of 0.6.0, which leaves no such row, never reaches "gone".
- **Not taken:** comparing with the erasure's `throughSerial`. That is lowered to the clean snapshot's when it ends its line, and would then miss a source on a later branch. So the request's own serial is stored too.
- **Cost:** a row of about 20 bytes for each cherry-pick, for as long as the table lives. A publication that spans a request takes a second request, even if it removed nothing.
- **Tests:** `ErasureTest.aRemovalThatWasStagedEarlierAndIsCherryPickedLaterCounts`, and the two after it.

The same tester found an erased partition's value in partition statistics and in a directory's name. The manual had excepted such values only in manifest lists and summaries, and now names these too. Nothing removes them.
