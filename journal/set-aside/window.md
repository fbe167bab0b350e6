# The window, and reading history by range

## The problem

A standard reply and its metadata file hold every snapshot. At 60 commits a second a table could not be loaded after ten
hours, and the only remedy, expiry, loses history. Our own client appended at a flat cost, but any look at one old
snapshot fetched all of them, and so did every Spark query, because serializing a table needs a metadata file.

## Where the window lives

| Option | Why not, or why |
| --- | --- |
| Cut each reply as it is rendered | The last 10 s and an inherited setting change with no new version. The reply would differ from its file, and any node's cached reply from the owner's |
| Split each list in memory at the window's start | One list and no second compression, but what leaves must already be committed, and with pipelined commits and expiry in the queue it need not be |
| **Fix the bounds in the head row, and keep a small list beside the whole one** | A version has one JSON on every node. The whole list stays unread |

The head also records the inherited rule, and the time at which the window would shrink. A load that finds either out of
date makes a new version with a new file, as it does after an append. The reply cache asks the same question of the same row.

A commit's window is the last one less its front and plus its own entries. A cold owner reads from the recorded start, and
the first window of a table reads backwards from the end. Three things still cost a whole history, and were found by
reading each call that a commit makes:

- A range of a cold list fell back to all of it whenever *any* list had had a gap since the table was read. Replacing one
  statistics file is such a gap. It now asks only whether a version after the one being shown removed anything.
- Setting statistics, as Trino does with each insert, searched the whole statistics list for an earlier entry.
- Listing the sinks is a scan, so the head keeps its answer: no sink needs anything before some ordinal. It is asked
  again only when the window would pass that, a sink commits while one holds the window, or a ref moves back.

## Choices that the design left open

- **`gc.enabled=false` starts when a table has more than N snapshots,** even while the last 10 s still show them all.
  Iceberg's clean-up deletes the files of snapshots that were in the metadata before its commit and are not after it. A
  complete reply followed by a partial one would have it delete hidden snapshots' files. The same can still happen once, to a
  clean-up that is running when the window first applies.
- **A round trip is told by a second property.** A lone `gc.enabled=false` cannot be told from an owner's wish, and ignoring that
  would let a purge delete data.
- **Retired Flink jobs.** Each restart has a new job id. If every id held the window, a table with one commit a minute and
  weekly restarts would show two weeks for ever. So a job lets go 24 hours after its last commit, if it finished or its operator has a newer job.
- **The 10 s go by snapshots' timestamps.** Landing times would cost bytes in every commit. A writer whose clock is far behind
  only gets the plain N.

## The client

Iceberg's `TableMetadata` loads all snapshots at the first miss, and takes its other lists in its constructor. A subclass
needs Iceberg's class loader, which Spark's `--jars` does not give. So the table object answers `snapshot(id)` from pages, which
grow from 16 to 4,096 entries during a walk, and the other lists are lazy ones put into the metadata's fields. A log cut to its
end was the first plan. Spark builds `table.history` from that object, and would have shown too few rows without a word.

A serialized table and a clean-up ask for the metadata file by the same call. The first needs no history, and the second
deletes whatever the file lacks. So the copy lists one snapshot whose manifest list does not exist: scans never meet it, and
a walk through all snapshots fails. The catalog's own file goes into the copy's log, or orphan removal would delete it.

Left as they are: Spark's `TIMESTAMP AS OF` reads the whole log, since Iceberg loops over `history()` and never says which
time it wants; and a transaction takes its metadata before it is told its steps, so it fetches all of it while that is bearable.

## Measured

`WindowBenchmark`, on a shared machine at a load of 25 to 250. docs/concepts/history.md has the figures.

- A warm stock commit at 5 million snapshots took 0.98 to 1.09 times as long as on a table of 200, in four rounds.
- The first commit after a restart took 1.3 to 2.0 times as long in the first run, of five pairs. That run was unfair in two
  ways: only the long table had a full metadata log, and nothing else had run the code for a cold window in those JVMs. With
  equal logs, and nine small pairs of both kinds first, 12 pairs at a million gave 1.16. The two causes were not separated, the
  spread is wider than the difference, and a new JVM's first cold window does pay more.
- Stock Spark and Trino wrote and read the table of 5 million under its window. Spark's `ALTER TABLE` through our client then had not
  finished when it was stopped: it uses a transaction, which fetched all of history. Past 200,000 snapshots a transaction now starts from the
  refs alone. With the window off, that `ALTER` took 0.25 s, an insert 0.2 s, a delete 1.0 s, a tag 0.2 s and a compaction 2.1 s.
- A stock Flink upsert into a format 3 table failed once its first snapshot was hidden, with "Cannot determine history
  between starting snapshot null". Through our client it ran to its end.
- The simulation's first run with windows failed in its own checker, twice: it compared a whole version with a windowed file.
  It now checks that the file is a window of that version. The catalog needed no change.

## What a second reading found

Each fault was looked for by asking who walks through ancestors, since Iceberg ends such a walk without a word at the
first snapshot that it lacks. Its validations check where the walk ended. These did not:

| Fault | Needed | Now |
| --- | --- | --- |
| A transaction's rerun missed its writer's earlier run, and got an error that lets the application delete that run's files | Over 200,000 snapshots | The search fetches pages |
| `validateWith` and `table()` in a transaction saw only the refs | The same | They fetch pages, or refuse |
| An incremental scan from the beginning of a serialized table returned only the head's files | Over 10,000 | The copy's stand-ins include each parent, so it fails |
| `manageSnapshots` chose what to fetch by a stale version, and so missed an earlier cherry-pick | The same | It loads first |
| A second cherry-pick doubled rows once the day-long notes of its files had lapsed | A window, or a transaction as above | The catalog indexes picks as it does write-audit-publish ids |
| Kafka Connect's old files under later offsets doubled rows | Its last commit expired or past the 20,000, and a day gone | 422 if storage dates the first file before that commit |

The last goes by storage's clock, and can refuse a file that was written before the last commit and left out of it. Comparing
the files would be exact, but an expired snapshot has none to compare. It was tried with requests shaped like Kafka Connect's, not with a connector.

Two races were closed by reading alone, with no test: a page that starts at a snapshot which has just expired, and a new sink's
commit between a window's two reads. In a run with two sinks, the window held each at exactly 20,000 snapshots and let go at 20,001.

The 503 on a table of 135 MiB was not the window's: the blob service took 128 MiB a request, and the catalog writes files of up to 256.
