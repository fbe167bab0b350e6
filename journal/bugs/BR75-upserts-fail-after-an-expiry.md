# On format 3, upserts fail for good once a snapshot has expired

- **Found by** a tester, a model, at 60f72f1d for Waybill's client. [The stock client's case](flink-upserts-after-an-expiry.md) was known.
- **Showed:** a row delta with a vector for its own new file lands by itself. As a transaction's step it throws `ValidationException: Cannot determine history`.
- **Cause:** Iceberg searches for rival vectors back to the first snapshot. `StandardUpdate` avoids that with `OwnDeletionVectors`, but a transaction's steps do not pass through it.
- **Fix:** each such step validates from the head that it builds on. That is set again at each refresh and after each step, since the first base may have expired by a retry.
- **Cost:** none.
- **Test:** `UpsertsAfterExpiryTest`: `anUpsertInATransactionLandsAfterAnExpiry` and `aTransactionsUpsertsLandThoughTheirBaseExpiresMeanwhile`.

## Stock sinks

- **Fixed for a sink that is running.** `StockUpserts` notes each upsert by Iceberg up to 1.12 on format 3, and for a day refuses an expiry that would cut its history. Iceberg's source dropped the search after 1.12, in its pull request 18626.
- **Cost:** one note for each such upsert. That table's expiry jobs get 400, and its history grows until the sink has another client. A failed expiry can be run again, and a stranded checkpoint cannot.
- **Test:** `StockUpsertsTest`, whose `aSinkOutlivesAnEnginesExpiry` failed before. It uses Iceberg's library, and does not run Flink.
- **Open** for a sink that starts after an expiry, or rests for over a day (`aStockClientsUpsertLandsAfterAnExpiry`). `MergingSnapshotProducer.validationHistory` throws before any request unless the oldest ancestor that it sees has no parent.
  So the catalog could only show such an ancestor. Neither way was built:

| Ancestor | Harm |
| --- | --- |
| The oldest snapshot, without its parent | A MERGE that read an empty table, or a rewrite without a starting snapshot, passes over expired rivals |
| A made-up one, whose manifests fail every other validation | Streams from the beginning, expiries and orphan-file clean-ups read it too |

## Why a stock sink holds expiry

Iceberg 1.12's source leaves no third way. `validationHistory` walks from the head until it meets a parent that the metadata lacks, and passes only if the last snapshot that it saw has no parent.
So the sink's commit passes exactly if main's shown history is whole, or the catalog shows a false parent. These were weighed too, by reading:

| Option | Why not |
| --- | --- |
| Keep the snapshots, and delete only the data files that no retained one needs | The metadata still grows until it gets 413, which is the harm of the wait. Every checkpoint still reads the list of every earlier upsert. Time travel would name lost files |
| Commit a real snapshot without a parent that keeps all manifests | A restored sink finds its last checkpoint by walking parents, and streams read by them. Both would lose their place |
| Keep the first snapshot, and show it as the parent of the oldest retained one | A false ancestry again: a stream from the beginning would skip the gap without an error |

So the wait stays. It ends with Waybill's client or with an Iceberg after 1.12, and `waybill.expire.enabled=true`.
