# One search for a table that comes back

## The problem

A restore, an undrop and a register each bring back a table whose files someone may have deleted meanwhile, and each
checked something else. Eight tests that were expected to fail showed what fell between them.

| Way back | What it checked | What got through |
| --- | --- | --- |
| Restore | Heads that looked old by their timestamps, 16 of their data files, for one second, on each node | A head that was dated ahead, a partial loss, any loss behind slow storage |
| Takeover | Older snapshots' lists, and the metadata file | Every load before it |
| Undrop, register | Every live file, by name, while the request waited | Older snapshots' data files. An undrop that storage failed ended in a purge |

The cause was that nothing recorded whether a table had been checked. So each node guessed, and had to keep its guess cheap.

## The design

A row says that a table is checked. It holds the time of the restore, so a restore unchecks 30,000 tables without a write.
A load or commit of an unchecked table starts the search and waits up to 8 s for it. The search outlives the request.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which tables first? | A request starts its own search at once, and the background runs 16 at a time | A queue with priorities: more code for the same order |
| Does the background search before the takeover? | No | It would expire history whose files the operator is still bringing back, and a drill would search the whole warehouse |
| Does a register wait? | Up to 5 s, so a small broken table still gets its 400 | Always landing unchecked, which turns a clear refusal into a table that must be dropped |
| A broken tag or side branch? | The whole table is refused, until it is whole or accepted | Refusing by ref needs a state for each ref, and was the source of the guesses |
| What goes with a broken snapshot? | What refs reach only through it | Nothing, which [left a gap](bugs/D7-mended-history-has-a-gap.md). All its ancestors: a broken snapshot that was rolled back would take main's whole history along |
| Which lists are read? | Those without a child, those from which a child may have removed a file, and [enough others to meet every manifest](#a-manifest-between-two-whole-snapshots) | All: an hour of a hot table is 216,000 lists, or two minutes at 64 at a time, by arithmetic |
| How are files found? | By listings, and by name if none shows them | Trusting a listing's silence: FileIOs disagree on whether a prefix is text or a directory |

Wanted names are sorted and split at their first differing character until a group has at most 1,000, and each group's
common prefix is listed, 64 at once. Manifests are taken 50,000 files at a time, and in a flat directory each such batch
spans the whole directory. So all that a listing shows goes into Bloom filters (one false positive in a billion for each), and later batches need no listing.

## Measurements

One node and the blob service on a shared 32-core machine, each told of four cores, with storage at a 25 ms median and a 150 ms p99.
A table has one snapshot. Its manifests have 1,000 files each, or 100 in the small table. Times run from the request until a load is served,
and every run is shown. The undrops are of a drop with a purge.

| Files | Release | Register, s | Undrop, s | A register's GETs, with listings; HEADs |
| --- | --- | --- | --- | --- |
| 1,000 | 6335daf | 1.50, 1.38, 1.22, 1.08 | 1.38, 1.37, 1.16, 1.17 | 44 to 47; 1,001 |
| 1,000 | This, alternating with it | 1.04, 0.75, 0.93, 0.93 | 0.63, 0.35, 0.48, 0.50 | 45 to 48; 2 |
| 300,000 in 300 partitions | 6335daf | 171, once, at a load average of 200 | Not run | 2,474; 300,001 |
| The same | The first try, at a load average over 200 | 15.1, 14.7, 15.7 | 9.4, 9.7, 9.4 | 8,400 to 9,300; 4,000 to 4,500 |
| The same | This | 4.4, 4.1, 4.0 | 3.1, 3.5, 2.9 | 1,250; 2 |
| 300,000 in one directory | This | 2.9, 3.2, 3.7 | 2.4, 2.5, 2.4 | 1,450; 2 |

The load average was 21 to 24 where none is given, so compare the first try by its requests and not by its times.

**The wrong guess** in that try was to split groups at 250 files, to keep each listing to one page among strangers. Names such
as `00000-17-…` then fell into 19 groups for each partition, and groups of under eight were asked for by name. Its
registers did show the other path: they answered after 5.5 to 6.0 s with an unchecked table, whose load got one 503 and was then served.

**A restore of 30,000 tables** with one append each, on three nodes, run once: 400 clients loaded every table in 34.6 s, with a median of
0.44 s, a p99 of 0.82 s and no 503. A second pass took 16.1 s, with 0.04 s and 0.31 s. A table cost four GETs and two HEADs, and the metadata
file that any first load after an append writes.

Not measured: a million files, real S3, whose pages of a listing are slower than its other requests, and long histories of rewrites.

## What it costs

- A load no longer works without storage the first time after a restore.
- One lost file of an old tag closes its table until an operator acts. So does a storage rule that deletes old partitions.
- A broken snapshot takes readable history along. No file is deleted for it, so an earlier metadata file can still be registered once the file is back.
- A load before the takeover expires what is broken then, so files must be brought back before engines are let in.
- A search that storage fails starts again from the beginning, and one that a register began is not continued.
- Nodes of 6335daf do not know the row's negative value. Until all are upgraded, one of them may serve a table that a newer one undropped, or registered unchecked.

## A manifest between two whole snapshots

The first search read only the ends of a chain of appends, since an append keeps its parent's data files. It does not keep its manifests: it may merge them. One seed of the
simulation had a load name a missing manifest after a restore. That seed is lost, but 11 of the 33 cases of `LostManifestsTest`, written for this guess, failed on that search.

| Option | Outcome |
| --- | --- |
| Read every list | Two minutes for each hour of a hot table, as above |
| Trust `manifests-replaced` in the summary | Not every writer gives it |
| Follow the merges | Chosen. A manifest with existing entries names the snapshot that wrote it, so that one's parent is read. So are all but appends, whose manifests of deleted entries are dropped without a trace |

Each merge hides the one before, so the walk also starts at every 256th snapshot. Of 1,001 appends, fewer than 50 lists are read. Their manifests are only looked for, by listings.
Once anything is missing, all lists of those 10,000 snapshots are read, which replaced the rule for the oldest. The time for a long history on slow storage was not measured.

## The row that 6335daf wrote

That release wrote the same row, with the same time, once it had found main's list and manifests, and looked for data files at each load. So after
an upgrade a table that it had refused passed for searched, and was served.

| Option | Outcome |
| --- | --- |
| Tell operators to repair such tables first | What the manual did. A note is no fix |
| Delete the rows when the store is migrated | A node that is not yet upgraded writes them again |
| Add a byte to what a search writes | Chosen. An old node compares whole values, so it mends such a table again and writes its own, which costs one more search |

A cluster that was restored at any time in the past therefore searches all its tables once after the upgrade. That was not timed again: it is the work of the restore above.
