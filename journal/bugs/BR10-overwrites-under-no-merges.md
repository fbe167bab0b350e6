# Under `no-merges`, two overwrites of an empty day both landed

- **Found by** a tester, a model, in the record of a load.
- **Showed:** two stock PyIceberg jobs each overwrote a day that had no rows, and the day then had both jobs' rows. Nobody ran a MERGE, and a 409 had advised the setting.
- **Cause:** PyIceberg leaves out the delete of an overwrite that matches no file, so it sends an append. `no-merges` covered every append.
- **Fix:** `no-merges` covers only Spark's and Trino's writers, whose overwrites never have that label. Others also need `no-overwrites`. [The options](../consent-to-rebase.md).
- **Test:** `BlindAppendsTest`, which failed before, and `PythonTest` with the real library. Tests and loads in which a plain library's appends must be rebased now set both properties, so their workloads are as they were.
- **Cost:** such appends are strict until the owner sets the second property, and stock PyIceberg raises `CommitFailedException` meanwhile. Nothing is slower after that.
