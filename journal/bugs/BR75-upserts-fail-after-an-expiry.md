# On format 3, upserts fail for good once a snapshot has expired

- **Found by** a tester, a model, at 60f72f1d for Waybill's client. [The stock client's case](flink-upserts-after-an-expiry.md) was known.
- **Showed:** a row delta with a vector for its own new file lands by itself. As a transaction's step it throws `ValidationException: Cannot determine history`.
- **Cause:** Iceberg searches for rival vectors back to the first snapshot. `StandardUpdate` avoids that with `OwnDeletionVectors`, but a transaction's steps do not pass through it.
- **Open,** rank 2.
- **Suggested fix, untried:** give each row delta step an `OwnDeletionVectors`, and set its starting snapshot at each refresh.
- **Test:** `UpsertsAfterExpiryTest`: `anUpsertInATransactionLandsAfterAnExpiry` and `aStockClientsUpsertLandsAfterAnExpiry`.
