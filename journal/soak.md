# Making a managed table's soak pass

[The first soak](outside-check-of-managed-tables.md) kept every row, but its latency rose and its storage doubled.

## The bar

This section was committed before the first long run.

**The run** is the first soak's, with its driver and workload unchanged, on one build. Three nodes, the blob service (25 ms at the median, 150 at p99), the writers and Spark on `local[8]`
share eight cores. One managed table of format 2 and 16 partitions has a retention of two minutes, a grace and an archive of one minute each, and a window of 200.
It is offered 60 commits a second for 30 minutes: 82% appends, and the rest upserts, position deletes and overwrites. Four a second come from the stock client.
The compaction job repeats after 20 s. Every 200 s the table's owner or the leader is killed for 15 s.

| | Passes if |
| --- | --- |
| Right | Every acknowledged commit landed once, and no refused one. Every comparison of rows equals the model. No retained snapshot lacks a file |
| Load | Each five minutes acknowledge at least 58 commits a second |
| Flat | Minutes 20 to 30 have at most 1.2 times the p50 and 1.5 times the p99 of minutes 5 to 15, for each of our client's appends, its other commits and stock appends. Time counts from when a commit was due. The nodes' CPU for a commit is within 1.2 times too |
| Bounded | Minutes 21 to 30 have at most 1.15 times the mean bytes and objects of minutes 12 to 21, orphans included, and 1.25 times the live files. Steady growth would give 1.55 |

The p99 gets more room because three kills decide it. Storage counts from minute 12, since a metadata file waits for six graces, the archive and up to five minutes of gathering.

**A run is void** if the disk fills, or if something outside it ends one of its processes. Its verdicts on load and flatness, good or bad, are void if other work's
mean use of its eight cores differs by more than two cores between the two periods. Nothing is restarted or tuned during a run.
