# An expiry stopped a Flink upsert job on format 3 for good

- **Found by** the tester `t3-clients`, a model.
- **Showed:** once a snapshot had expired, each checkpoint that wrote a key twice failed with "Cannot determine history between starting snapshot null and ...".
- **Cause:** the sink's row delta names no starting snapshot, so Iceberg 1.12's `validateAddedDVs` wants history back to the first snapshot. Any engine's expiry does the same.
- **Fix,** for Waybill's client: a row delta that asks for no validation of history, and whose vectors are all for files that it adds, validates from the head. No earlier commit can have a vector for a new file.
- **Test:** `UpsertsAfterExpiryTest`.
- **Cost:** none.
- **Open for stock sinks** (`aStockClientsUpsertLandsAfterAnExpiry`, expected to fail). It throws before any request. The catalog could only never expire such a table, which then outgrows its metadata file, or show the oldest snapshot
  without its parent, which would let every validation pass over expired commits.
