# BR38: a stock expiry that the catalog's overtook deleted live vectors

- **Found by** models, before 60f72f1d.
- **Showed:** the catalog expired a table between a stock expiry's plan and its commit. The commit got 200, and the library deleted a Puffin file with live vectors.
- **Cause:** the library cleans up after all that has gone since its plan, and the catalog had no snapshot left to [spare](C1-stock-expiry-deletes-live-vectors.md).
- **Fix:** such a request gets 409 if it names an expired snapshot that was no append (`ExpiryCleanUp`). From 1.10 on, each try takes a new base for its clean-up.
- **Test:** `SharedPuffinFilesTest.anExpiryThatTheCatalogsOvertakesSparesLiveVectors`, an expected failure before.
- **Cost:** the wrong guess was that the retry would land. It keeps the first try's ids, and throws `IllegalArgumentException` if they outnumber the snapshots left. It has then deleted nothing, and a rerun lands.
- **Open:** a rival that removes only snapshots which the request does not name, or that follows its commit (`anExpiryThatTheCatalogsFollowsAtOnceSparesLiveVectors`).
  A pause of the catalog's expiry after a stock one would narrow that, and was not tried. For transactions, see [BR39](BR39-stock-expiry-before-its-transaction.md).
