# Live files that could still get a 400 or 409

- **Found by** the tester `t4-core`, a model, by reading. The fixer, a model too, showed each in a test, and the first on a real node.
- **Showed:** a bad commit got 400 for a file that only a tag had had for over a day.
- **Cause:** `OtherBranches` looked at branches alone.
- **Fix:** it also looks at the first 16 tagged snapshots, by the tags' names.
- **Test:** `CleanUpStatusTest.aFileThatOnlyATagHasHadForOverADay`.
- **Cost:** once a day, a bad commit waits for a census of each of those, and gets 503 if storage refuses one of their manifests.

| Not fixed | Why |
| --- | --- |
| Further tags, and snapshots without a ref | A 422 for every table with more tags would be safe for files. But Waybill's Java client asks about a run with a bad append, and would take its run for landed |
| A request that removes a live file and adds it again, or replaces the table with it, gets 409 when it loses a race | Iceberg's library tries again only at a 409, and cleans up only after its last try, which looks like any other. The changelog had claimed too much. Later: [the replacement is fixed](G2-losing-replacement-with-a-live-file.md), and [so is the rest](G2-losing-request-removes-and-adds-a-file.md) |
