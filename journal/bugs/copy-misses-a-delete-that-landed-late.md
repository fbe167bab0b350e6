# A stock UPDATE brought back a row whose delete landed after all of its files

- **Found by** the tester `v2-rows`, a model, as it checked [the fix for stock clients](BR5-copy-on-write-brings-back-deleted-row.md#stock-clients).
- **Showed:** Flink's upsert was delayed, or was written to a branch and published by `fast_forward`. It reached main after Spark's UPDATE had written its file. The UPDATE landed, and the key had its old and its new row.
- **Cause:** `UnseenDeletes` dated a delete by its manifest list, which its writer makes before it commits.
- **Fix:** it also asks storage for the times of two metadata files, which `Arrivals` finds: that of the version which added the snapshot, and that of the one which brought it to main. The latest counts.
- **Not chosen:** recording the catalog's time of each landing. It would have to agree with storage's clock.
- **Tests:** `CopiedRowsTest.aDeleteCountsFromItsLandingThoughItsFilesAreOlder` and `aDeleteOnABranchCountsFromItsPublication` failed before.
- **Cost:** up to two more requests to storage, for a stock overwrite of a file that an equality delete reaches.
- **Other branches** have no log of their moves, so `Arrivals` keeps a note of each one's last 32 publications for a day. `soDoesOneThatIsPublishedToAnotherBranch` failed before.
- **Open,** by reading: a version may have no metadata file, as with Waybill's client, and the file of a publication to main may have left the metadata log. The earlier time counts then.

Release 0.6.0 [closed the rest](../merge-on-read-beside-upserts.md), and no longer dates files.
