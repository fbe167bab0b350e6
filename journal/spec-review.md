# Reading the commit path against the specs

A line-by-line reading of `tables`, `catalog` and `client` against Iceberg's table and REST specs and its Java library,
by a reader who wrote none of them. The simulation and the fault runs were passing. They send what our own writers send,
so the reading looked for other shapes of request. Each fault below was first shown by a failing test, in
`OddCommitsTest` or `JanitorTest`.

## Faults

| Fault | Harm | Fix |
| --- | --- | --- |
| One transaction appends to main and then to a new branch, which someone else has created meanwhile. Only the first snapshot of a chain had its parent checked. | The other writer's rows were lost, with a 200 | The first snapshot on each branch is checked |
| Any parentless snapshot that asserted no base counted as `REPLACE TABLE`, and so did a first insert from a writer that asserts nothing about an empty branch. | The earlier insert was lost | A replace must remove the ref, or set schema, spec and sort order, as Iceberg's `replaceTransaction` always does |
| A UUID led only to its newest table, so purging a registered copy deleted the original's files. Garbage was also deleted after an older version had been registered to undo an expiry. | Live files deleted | A UUID leads to all its tables, and none deletes a file while there are several |
| A snapshot could name a list or manifest that the catalog wrote for another snapshot. | Expiry would delete it while live | 409, unless its parent has the manifest |
| A version 1 snapshot was renumbered after a concurrent upgrade, when its branch had not moved. | Its carried-over entries had no sequence number | 409 wherever the snapshot's version is not the table's |
| Only a rebase checked that a manifest's partition spec still exists. | An unreadable table | Every snapshot is checked |
| A sequence number or record count near 2^63 was accepted. | The counters would overflow | 400 beyond 2^62 |
| After expiry, only a stream's very last position was refused. A restored job resends from its oldest pending checkpoint. | Duplicate rows | Lower numbers of the same run are refused too |
| A revoked principal got 403 for a landed snapshot under a new key. | Its client would delete live files | 422, with no receipt |
| A lagging node that had never seen a table, since dropped, answered 404 for a snapshot that landed in it. "The name is free" held at both ends. | The same | A commit to a free name waits for a read index |
| `history.expire.max-snapshot-age-ms=90 days` fell back to the default of 5 days. | History lost early | A retention that is not a number keeps everything |

Two more were fixed from reading alone, with no test: one janitor job that threw ended every sweep at that job, and a
version 1 manifest that lacked only its deleted counts would have failed the list's writer with a 500.

For shared files, refusing to register a UUID twice was the other option. Registering beside the original is how an
older version is recovered, so it stays allowed, and the cost is files that nobody deletes.

## Suspicions that were wrong

- A transaction that adds and deletes the same file: each snapshot is compared with its own parent, and it holds.
- A client that expires the base of a commit being rebased: that is a 409, and a merge is used only if all its sources
  are still in the head's list. The simulation does not have a client's expiry; the fault load does.
- A compaction rebased after its partition column was widened or dropped keeps its files.
- Odd values in every field of four kinds of request (`MangledRequestsTest`), run after the fixes above, gave no 5xx and
  no unusable table.

## Left as it is

- A snapshot is forgotten 24 hours after it expires. Resent after that under a fresh key, it gets a 409.
- The row for each writer name and stream stays for the table's life.
- Registering a table's file at the moment that its purge runs, 25 hours after the drop, is not guarded.
- The manifests that our client writes for a large append are copied by the catalog, and then stay as orphans.
- A manifest that another client's expiry deletes while a commit's check is reading it gives a 400, where a 409 would
  invite a retry. Nothing has landed.
