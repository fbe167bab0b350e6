# A harmless expiry fails if another overtakes it

- **Found by** a model that checked 39af1ae8 with Spark and Trino. It is a regression that [BR38's fix](BR38-overtaken-expiry.md) lists as its cost, and open.
- **Steps:** insert a row, delete it and insert another. Hold the commit of stock Spark's `expire_snapshots` in a proxy until the catalog has expired the same snapshots.
- **Showed:** 409, and then `IllegalArgumentException: arraySize cannot be negative`. Trino fails alike, and so does each engine if the other overtakes it.
  No file is lost. On f14277df, Spark's call succeeds.
- **Cause:** `ExpiryCleanUp.requireNotOvertaken` refuses any expiry that names a departed snapshot other than an append, even if the table never had a deletion vector
  or a file that came back. The library's retry keeps the ids of its first try.
- **Suggested fix:** have each expiry note whether its snapshots removed a file that is still live, and refuse a later one only if they did, or if there is no note.
  `SharedPuffinFilesTest.anExpiryThatTheCatalogsOvertakesSparesLiveVectors` requires the exception, and should then require only that the vectors stay.
- **Test:** `CleanUpGuardLimitsTest.aHarmlessExpiryLandsThoughTheCatalogsOvertakesIt`, an expected failure.
