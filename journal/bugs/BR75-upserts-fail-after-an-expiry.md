# On format 3, upserts fail for good once a snapshot has expired

- **Found by** a tester, a model, at 60f72f1d for Waybill's client. [The stock client's case](flink-upserts-after-an-expiry.md) was known.
- **Showed:** a row delta with a vector for its own new file lands by itself. As a transaction's step it throws `ValidationException: Cannot determine history`.
- **Cause:** Iceberg searches for rival vectors back to the first snapshot. `StandardUpdate` avoids that with `OwnDeletionVectors`, but a transaction's steps do not pass through it.
- **Fix:** each such step validates from the head that it builds on. That is set again at each refresh and after each step, since the first base may have expired by a retry.
- **Cost:** none.
- **Test:** `UpsertsAfterExpiryTest`: `anUpsertInATransactionLandsAfterAnExpiry` and `aTransactionsUpsertsLandThoughTheirBaseExpiresMeanwhile`.
- **Open for stock sinks** (`aStockClientsUpsertLandsAfterAnExpiry`). `MergingSnapshotProducer.validationHistory` throws before any request unless the oldest ancestor that it sees has no parent.
  A catalog can only show such an ancestor, real or made up. But the same check guards a MERGE or an overwrite that read an empty table, which would then pass over expired rivals. That trades a loud failure for wrong rows.
