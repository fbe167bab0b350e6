# A deletion that arrived late took a file that had been written again

- **Found by** the fixer `deletion`, a model, by reading.
- **Showed:** a purge's DELETE timed out in a proxy. The name was written and committed again, and the proxy then delivered the request.
  If the S3 client's own second try had succeeded, the name was free at once. Otherwise it was free after 30 minutes.
- **Cause:** a failed deletion had only a lease, and one that a FileIO repeated did not count as failed.
- **Fix:** a name whose deletion got no answer stays refused (`UnfinishedDeletions`). Neither S3 client repeats such a DELETE; the batch does, and
  so knows. A node that starts again no longer frees the files of the batch in which it died, so `OwnBatches` is gone.
- **Test:** `DeletionRacesTest`, `PausedDeleterTest`, and `aDeletionThatAGatewayGaveUpOnIsNotQuietlyTriedAgain` in `FaultyGatewayTest` and `IcebergS3GatewayTest`.
- **Cost:** a commit or register that names such a file gets 422 for good, as do up to 500 names for each batch whose node died or lost its majority.
  All of them were being deleted. Each keeps about 20 bytes. A file that the catalog wrote has no row once a later try has deleted it.
  Other deletions lose the same retries, so one lost reply delays the tidying of old marks by a minute.
- An `io-impl` that uses neither client may hide its first try, so [all of its deletions count as unanswered](BR36-deletions-that-nothing-records.md).
