# With Iceberg's S3FileIO, each standard commit logged a stack trace

- **Found by** the tester `v2-storage`, a model.
- **Showed:** six good commits logged six "Unclosed input stream" warnings.
- **Cause:** that FileIO learns of a missing file at the first read. `StoredBytes.open` left the stream open when that read threw.
- **Fix:** it closes the stream at any failure of that read.
- **Test:** `StoredBytesTest`.
