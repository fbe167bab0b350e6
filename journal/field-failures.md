# Testing the failures that other catalogs' users have reported

Twenty public reports of duplicated rows, lost rows and unusable tables became tests, written from the reports and apart
from the catalog's own fixtures. Each ends by checking that every acknowledged row is there once, that every reachable file
exists, that no file is live twice, and that each branch has one chain of parents (`Lake.assertHolds`). A row is a
one-byte stand-in file.

| Tests, in `harness.client` | Cover |
| --- | --- |
| `LostRepliesTest`, on processes | Resends after a leader's death, create transactions, DuckDB's keyless transactions |
| `RepeatedCommitsTest` | Late resends, re-added files, Flink and Kafka Connect restarts, expiry of a stream's mark |
| `LostRowsTest` | Stale manifest lists, hollow appends, explicit sequence numbers, a tag against expiry |
| `BusyTablesTest` | A slow compaction, two branches, 36,000 snapshots, Trino's statistics, wrong clocks, a base of -1 |

The long-history test counts bytes and manifests, not time. DuckDB, Flink, Kafka Connect and Trino are represented by the
requests that they send. Tables are read back with Iceberg's Java library only.

## What they found

The twenty as reported passed at once. A variation did not. One report has a retry that refreshes its requirement but keeps
its old manifest list, and so drops another writer's files. If the other writer had *deleted* a file, the old list dropped
nothing, passed every check, and brought the file back. The catalog now also refuses a snapshot that gains files which it
neither added nor counted in its summary.

Reading that check showed a second gap, now closed and tested: it trusted file counts, so a stale list that also merged
manifests could undo an overwrite that swapped one file for another.
