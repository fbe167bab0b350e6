# Breaking purges, restores and time

A model that wrote none of it read what changed since 6335daf in deletion, recovery, time, access and the ledger's store,
and tried it on three local nodes with PyIceberg, the CLI and raw HTTP. Each trial ran once. Everything that broke is in
[the search of tables that come back](../tables-that-come-back.md), and all of it was first suspected from reading.

## What broke

| Find | Cause | Outcome |
| --- | --- | --- |
| Main lost its sound history when a commit landed during the search. A late rollback to a broken snapshot was served | The search's history was matched with the newer refs. They reached none of it, so a broken snapshot that had been rolled back took its ancestors along. It takes a node that lags or runs an earlier release | Fixed: the search starts again if a ref has moved. `TableChecksTest.aCommitThatLandsDuringTheSearch…`, `aRollbackThatLandsDuringTheSearch…` |
| Main lost a Kafka Connect sink's last commit, which alone tells the sink what it has added | "Last" was judged over the whole table. With a later commit rolled back, a broken snapshot above the real one went, and cut that off. The same rule kept broken snapshots on branches that no sink walks | Fixed: each branch keeps the chain to the last commits that it has. `BrokenSnapshotsTest.aSinkStillFindsItsLastCommitOnMain…`, `aSinkKeepsNoBrokenSnapshotOfABranch…` |
| A restored table without its data files got 422 from 6335daf. After the upgrade it loaded, and took an append | That release wrote the row `r` once main's list and manifests were there, and looked for data at each load. The row now means that a search has passed | Open, with an upgrade step. `TableChecksTest.aRestoredTableThatTheLastReleaseRefused…` is expected to fail |

For the first, requiring the searched version would have been simpler. But expiry makes a version every 30 s, so a long
search might never end. Expiry moves no ref.

For the last, the one rule would be to distrust all of that release's rows. Then every cluster that was ever restored would
search all its tables at the upgrade, expire history, and refuse tables that it has served for months. That harms more
users than it helps, since the operator has already been told of these tables by their 422.

## What held

| Trial | Result |
| --- | --- |
| 6335daf restores, takes over and creates a table, and is then upgraded | No table was newly refused or lost a snapshot, also one whose tag lacks a file |
| A restore, a register and an undrop of a table with partitions such as `#?`, `..`, `%2e%2e` and emoji | All five snapshots stayed |
| A restore of tables that lack data files, on main or only under a tag | 422, and `table accept` had the second served |
| Eight purges that 6335daf accepted, run after the upgrade by a build changed to believe jumps of the clock | The two unshared tables went, also beside a location that begins with the same letters. No data file went beside an `add_files`, a copy, a shared data path, a nested table or an unregistered borrower, nor of a table that was undropped |
| 3,011 keyed creates, each dropped again, and 6,022 replays. Twice each, one node was killed, all were, and one lost its disk | No key landed twice, no read was stale, and the nodes' hashes agreed |
| Nodes start 48 hours ahead of storage, and are then put right | Changes got 503 meanwhile, loads and replays went on, and the key was still known |
| Nodes and storage start 48 hours ahead | A purge did not run, and its table could be undropped |
| `accept` by `read`, `write`, `admin` and another table's `admin` | Only the table's admin may. One that was lowered after the backup may not after the restore |
| `/metrics` with storage frozen for 38 s, and then two nodes too | Open to a reader on all nodes, then only to `admin`, and to the reader again once storage was back |

Reading found no way for a wrong listing, a denial or an unmounted volume to make a file count as missing, and no stale
answer from the store's filters, row cache or piles.

## Not tried

A cluster of mixed releases, a FileIO other than the built-in one, a real bucket's permissions, storage faults in the middle of a
search on real processes, and enough keys to make the store's filters forget a period.
