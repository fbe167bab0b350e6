# A harmless expiry fails if another overtakes it

- **Found by** a model that checked 39af1ae8 with Spark and Trino. It is a regression that [BR38's fix](BR38-overtaken-expiry.md) lists as its cost.
- **Steps:** insert a row, delete it and insert another. Hold the commit of stock Spark's `expire_snapshots` in a proxy until the catalog has expired the same snapshots.
- **Showed:** 409, and then `IllegalArgumentException: arraySize cannot be negative`. Trino fails alike, and so does each engine if the other overtakes it.
  No file is lost. On f14277df, Spark's call succeeds.
- **Cause:** `ExpiryCleanUp` refused any expiry that named a departed snapshot other than an append, even if the table never had a deletion vector
  or a file that came back. The library's retry keeps the ids of its first try.
- **Fix:** every expiry keeps the entries of up to 256 of its snapshots as day-long notes (`ExpiredEntries`), leaving out an append whose child goes with it. An overtaken expiry
  reads what those removed, and gets 409 only if one of the files is live, a note is missing or the search is past its limits. If a list is gone by then, the search
  takes the manifests that the next snapshot carries, as the library does. The files of those snapshots are now kept from coming back too.
- **Not taken:** having each expiry note a verdict, which would make the catalog's own expiry read manifests.
- **Cost:** those notes. Earlier releases ignore them and write none, so an expiry that one of theirs overtakes still gets 409.
- **Test:** `ReaddedFilesTest.aHarmlessExpiryLandsThoughTheCatalogsOvertakesIt` and `anExpiryThatTheCatalogsOvertakesKeepsIt`.
