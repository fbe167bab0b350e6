# Python's appends

## The problem

An append of ten rows took 24 s at 20,000 snapshots. PyIceberg deep-copies the metadata each time that a transaction reads it, and parses the whole history in the reply.

## Decisions

- `Table.append` uses PyIceberg only to write data files, and sends them to the append endpoint as JSON. Past 4 MB they go in a manifest.
- The receipt describes the new version without its history. The table object keeps that, and fetches the history of that very version when something reads it.
  Loading the latest instead would have let `current_snapshot()` name a rival's snapshot. Fetching the changes at once would cost as much as rivals had committed. We built neither.
- The endpoint starts a missing branch from main, and PyIceberg starts it empty. So a new branch takes a standard commit, and an append to another branch than main first asks
  whether it still exists. One that is removed between that question and the append is started again from main.

## Measured

Seconds, two appends each, with fast blobs on shared cores at a load average of 70. The longer histories were registered, with one manifest list for all snapshots.

| Snapshots | 1 file | 1,000 files | Of that, after the files were written | A load | First read of the history afterwards |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.33, 0.07 | 6.2, 4.7 | 0.47, 0.27 | 0.02 | 0.01 |
| 20,000 | 0.22, 0.04 | 3.6, 3.1 | 0.36, 0.19 | 0.48 | 0.43 |
| 100,000 | 0.40, 0.04 | 3.0, 3.8 | 0.13, 0.16 | 2.9 | 2.1 |

The first append after a long load costs more CPU, probably to free the history. Writing 1,000 Parquet files is PyIceberg's own work.
