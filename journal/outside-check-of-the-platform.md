# An outside check of events, groups, appenders, signing and the archive

A model that wrote none of these listed what events.md, security.md, credentials.md and archive.md promise, and checked it as a user. It ran three nodes with TLS,
tokens and remote signing on a MinIO of its own, on a busy shared machine. Its clients were Python scripts, which are not kept. To cut a node off, it used the node's `Seams`.

## What broke

| Promise | What happened | Now |
| --- | --- | --- |
| An appender removes no rows | It named a live data file as its statistics, a live manifest as its data, or the head's list as its own. Iceberg's Java library deleted each file when it expired that snapshot | Refused, by `FileRole` and `NewFiles` |
| It sets no retention | A snapshot dated 1970 made all its ancestors expire | It gets the catalog's time |
| It hides no rows | A file with a record count of -2 made PyIceberg count 0 of 3 rows | Refused |
| `changes` says what else a commit did | `REPLACE TABLE` with rows, and a rollback with an append, had the event of a plain append | They have `set-ref` |
| A node without a majority issues tokens | A wiped node dated the admin's token by its empty ledger, so every node that had caught up called it expired. That ended `waybill events --follow` during a restore | Such a node goes by its own clock |

Each has a test that failed first, in `AppendOnlyTest`, `EventsTest` or `EndedAccessTest`. The catalog's own collector deleted none of the live files from five managed tables that got such commits.

An engine's expiry looks for live files only among those of the same kind. The options for keeping kinds apart were weighed by reading:

| Option | Verdict |
| --- | --- |
| Look each new file up among all that the table reaches | The census has only one branch's content files. An index of every manifest and list would cost every commit |
| Read each file's first bytes | A request for each file, and Parquet data looks like Parquet partition statistics |
| Refuse an appender's statistics | Trino sends them with each insert |
| **Give each location one role, by its name and directory** | Chosen. It costs no request. It refuses an appender's Avro data in the metadata directory, and its manifests outside |

A negative count is refused only from an appender, since a plain catalog takes it. A node with a fast clock and no majority now gives `admin`, and nobody else, a token that lasts too long.
To refuse the login instead would lock the operator out of `trust-disk`.

## What held

Each of three runs began on 6335daf and upgraded node by node. It then killed, froze, cut off and wiped the leader and a follower in turn, and killed all three. It lost every disk twice:
the first restore went back to before a member left its group, and the second came before any takeover. Nine writers appended, as appenders once upgraded, four of them to two tables at once.
One more created, renamed and dropped tables. Every request went to a random node and was recorded. The load was light, under 50 commits a second on average. The second run showed the token's fault, and the third had every fix above.

| Promise | Check | First run | Second | Third |
| --- | --- | --- | --- | --- |
| Each event once and in order | Acknowledged changes against the events, real time, the tables' histories, and each answer with `more` false | 8,352 | 7,886 | 12,051 |
| Any node and any cursor give the same | Followers: of all, from the middle of pages, of one table, and with two tables' grants | 4 agreed | 4 agreed | 4 agreed |
| Never a gap | Each follower got 410 at each restore, and no cursor before the last node's upgrade | 8 of 8 | 8 of 8 | 8 of 8 |
| A load of several tables is whole, current and at its cursor | Loads of seven tables, against the transactions and events | 5,943 | 6,076 | 6,517 |
| Leaving a group holds | Members who left, most during a fault. Events, loads, health and signing were tried after both restores, and at the frozen or cut-off node | 10 | 10 | 10 |
| Replicas agree | Comparisons of three hashes | 15 | 15 | 15 |
| A restored cluster archives at once | Acknowledged changes lost at the second disaster, none of them a drop | 7, in 103 ms | 1, in 7 ms | 1, in 28 ms |
| An archive without its end is refused | Its last three pieces were moved away, and later back | Held | Held | Held |
| The clients follow through faults | The Python client and the command line, up to the first restore | Not run | All 3,473 events | All 5,457 |

These held on a cluster without faults:

- A reader of one table learned no other's name or existence from events, health, history, `collection`, the signer or a load of several. That includes renames and a real table named like a metadata table.
  Long polls showed nothing from after a rotation, a removal, a revocation or leaving a group.
- About 2,800 odd requests to the new endpoints got no 5xx.
- An appender hid nothing by 28 false claims in a manifest list, nor by another partition, a delete file in a data manifest, or manifests sent to the append endpoint.
- With signing it could not overwrite, delete, copy or read another table, by multipart uploads and unsigned headers either.
- A creator's right ended with its `write`, and did not pass to a namesake.
- Flink, Spark, Trino and PyIceberg append as appenders (`KeylessEnginesTest`), and so does Java's merging append after types, specs and the format have changed.

The wrong guesses were that a summary could forge a `drop-table` event, and that a commit could slip in without an event as the upgrade ends.

## What is left

- An appender could claim a streaming job's checkpoint, [which is now refused](what-an-appender-can-harm.md). It can add a file that is not Parquet. It may also name a live delete file as data on another branch, which Spark's expiry might delete. None of these was run; security.md states them.
- On MinIO, an appender's file named `data` hid that directory from listings. The files stayed readable.
- Cursors and `transaction` tell a reader that other changes exist.
- Not tried: a provider's groups, the 24 hours' end, 1,024 followers, Java's follower, and DuckDB or ClickHouse as appenders.

## Tests that the authors changed

| Test | As strict as before? |
| --- | --- |
| `SecurityTest` | Yes. It still requires a logged 403 for a drop. Events and health are exempt only for a caller with another grant |
| `AccessRaceTest` | Yes: still three principals for each kind |
| `LastReleaseUpgradeTest` | Yes, it only gained assertions |
| `BrokenSnapshotsTest` | It allows up to 50 of 1,001 lists to be read, where it allowed 9. It says which, and the old bound was the bug |
| `ArchiveTest`, shipping after a restore | Yes, for the new behaviour. The old assertion lives on for drills |
| `ArchiveTest`, every disk goes back | Only its set-up changed. It no longer meets an unflushed store |
| `DisasterTest` | The same limits and more checks. It no longer runs its load during the first checkpoint, and paces its removals |
