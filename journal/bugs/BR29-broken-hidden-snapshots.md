# Under a window, a hidden snapshot can lose its list, or get a ref though it is broken

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, a tag on a hidden snapshot of 12,000 files got 200, though the last file was gone.
- **Cause:** the search lets a snapshot pass after 5,000 requests. Separately, a stock expiry whose table object is older than the window takes hidden snapshots for expired ones, and deletes their lists if none has a manifest.
- **Fix:** the search has no limit. It runs before the table is locked, in bounded memory, so only its own commit waits.
- **Test:** `UnseenLossesTest.aTagOnALargeHiddenSnapshotThatLacksAFileIsRefused`, an expected failure before.
- **Cost:** a ref to a very large hidden snapshot can outlast its client's timeout. That was not timed.
- **Open:** the expiry's part, which was never run and has no test. No fix is known.
