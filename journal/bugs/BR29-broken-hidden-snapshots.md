# Under a window, a hidden snapshot can lose its list, or get a ref though it is broken

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, a tag on a hidden snapshot of 12,000 files got 200, though the last file was gone.
- **Cause:** the search lets a snapshot pass after 5,000 requests. Separately, a stock expiry whose table object is older than the window takes hidden snapshots for expired ones, and deletes their lists if none has a manifest.
- **Open,** rank 2.
- **Suggested fix, untried:** answer 503 and go on searching until the search ends. None is known for the expiry.
- **Test:** `UnseenLossesTest.aTagOnALargeHiddenSnapshotThatLacksAFileIsRefused`. The expiry's part was never run, and has no test.
