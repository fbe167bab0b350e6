# Moving in without a freeze

An import beside a running job reported success with 4 rows of 14, and a second import refused to catch up. The manual said to stop every writer first, which a team with
30,000 tables cannot do. [The runbook](../docs/operating/migrating.md) has what was built.

## What a mirror is

| Option | Why not, or why |
| --- | --- |
| A real table, registered again with `overwrite` whenever the source moves | Each of the source's commits would copy the whole history into rows, search for every file, and leave a dropped table behind for 25 hours. Expiry, the collector, purges, upkeep and the janitor's metadata files would each need a guard |
| A real table with no snapshots, whose loads are passed through | Names, grants and directories come free. But any path that forgot the flag would show an empty table, and the stub and its successor would have *shared* their directory for good, so no purge would ever free it |
| **A third kind of name, with no table rows** | All that finds tables by id or by name finds none, so a forgotten path answers 404 or 422 and touches nothing. Loads, listings, drops and vended keys were added one by one |

The first two were weighed from the code, and not built. An ordinary load already reads the name's row, so it pays one comparison, and `CommitCostTest` did not change.

Having no rows protects a mirror from its own clean-up, and not from a neighbour's: a purge of an earlier import of the same files, or a collector in a shared write path.
So `Disposal`, through which every deletion of a table's files goes, also asks an index of foreign directories. It is apart from `Footprint`, which never forgets.

A load asks the source only where the file is. Iceberg's `Catalog` has no such call, so a source's client gets a `FileIO` that throws the location at the first read. It needs
no keys, and cannot write or delete. The node then reads the file with the warehouse's own keys, and keeps the rendered reply by location.

## Closing the source

| Option | Result |
| --- | --- |
| Read the last file, then drop the table | Loses a commit that comes between |
| Set a property that says "moved" | No writer heeds it |
| **Rename, read, register, drop** | One SQL `UPDATE` in a JDBC catalog, on the row that commits also update. The drop keeps the source's maintenance from finding the table |
| The same in Hive or Glue | Their clients read the table and write it back under the new name, with no lock, so the rename itself can undo an acknowledged commit. They need the operator's word |
| Swap Hive's pointer to a file that does not exist, by a real commit | Atomic under the metastore's own lock, and the way to close Hive one day. Not built |

The parked name follows from the mirror's id, and the log says `closing` before the rename. So a cut-over has no other state, and any node can repeat it.

## Wrong guesses

A testing model that followed the runbook found all of these. The first was also found by the test with real engines.

- The unit tests passed while every cut-over from JDBC failed: `JdbcCatalog.renameTable` loads the table to see that it exists. A rename now reads a blank table.
- The runbook's step for views was a plain import, which also took tables that were new in the source, unclosed and unwatched.
- A commit after `--source-stopped` went unseen if the operator dropped the source's table before the next look. The watch now lists the metadata folder once when a table vanishes.
  It does not after a close, since the commits that the rename failed leave their files there.
- One table that the source refused made the watch skip all those behind it.
- A load followed the source's table into new directories. Its writers could so have had keys vended for another table's files. Only an admin's import adds a directory now.

## Speed

30,000 tables of one snapshot, in 300 namespaces of PostgreSQL, with three nodes and storage at 25 ms (150 at p99). The machine's load average was 110 to 350 on 22 shared cores, and each figure is one run.

| Step | At once | Time | Nodes' CPU |
| --- | --- | --- | --- |
| `import --follow --dry-run` | 32 | 85 s | 106 s |
| `import --follow` | 32 | 96 s | 161 s |
| `cut-over`, with a node killed after a minute | 32 | 47 tables a second. It was stopped at 24,118, with none failed | |
| `cut-over` of 4,822 more | 128 | 89 s, at a load of 320 | 226 s |
| `cut-over status` | 64 | 28 s | 26 s |
| A plain `import`, into a new cluster, at a load of 80 to 300 | 64 | 246 s | |

One cut-over took 0.6 to 0.7 s: 0.2 to 0.35 for the register's reads, which follow one another, and 0.2 for the archive to have it before the source's table is dropped.
That is about how long a small table takes no commits. More at once should scale until the cores are full, and that was not shown on this machine. The command sends all to one node, and spreading them is the next step.
