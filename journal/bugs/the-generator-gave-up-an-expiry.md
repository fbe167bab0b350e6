# The generator gave up an expiry, and deletes lost their base

Both were seen by a tester, a model, in runs at the peak. Neither is a fault of the catalog.

## An expiry ended with `LostException`

- **Cause:** the generator's worker calls `snapshots()` to see whether there is anything to expire. Waybill's client fetches a history of over 500 snapshots only then, and the hot tables have about 600.
  If a rival has expired some since the load, and that version has no metadata file, the call fails and says to refresh, as the manual states. `expireSnapshots()` refreshes by itself.
  The runs kept no stack, so this is the one way that we found to get that error there.
- **Fix:** the worker loads and plans again, as an application would.
- **Test:** `RacingExpiriesTest`, which failed with that exception before.
- **Cost:** none.

## Deletes ended with "Snapshot ... is not an ancestor of ..."

A row delta validates from the snapshot at which it was planned. The workload expires all that is over 10 s old, and Iceberg's `BaseRowDelta.validate` then throws this in the client, on any catalog.
We froze a node for 12 s under a mix with many deletes, and looked at each of the 84 that ended so. Every one's base had expired, and was at least 11.3 s old. They go on counting as given up, since the wait is ours.
