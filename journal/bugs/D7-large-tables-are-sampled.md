# Undrop and register looked for only 20,000 files

- **Found by** the fixer `deletion`, a model, as a limit of [its own fix](D7-undrop-with-missing-files.md).
- **Showed:** a large table that lacked a few data files came back without complaint.
- **Cause:** the search kept its paths in memory, so it took a sample. A register also left manifests past 256 MiB unread.
- **Fix:** `LiveFileSearch` goes through all the refs' manifests, 4 MB of them at a time.
- **Test:** `SparedFilesTest.everyLiveFileOfALargeTableIsLookedFor`.
- **Cost:** one request to storage for each live file, 64 at once, and a register reads the refs' manifests twice. By arithmetic, a
  million files at 20 ms take five minutes, which is longer than some clients wait.
  `waybill table undrop` therefore waits for up to an hour. The tester `t2-files`, a model, measured 48 s for 80,000 files at 25 ms.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
