# Rebase

## The problem

With 40 stock writers offering 60 commits a second to one table, the reference server and Nessie landed 18 to 28, and 28
to 40% of commits gave up. Strict commits go one load-to-commit cycle at a time, and a stock client's takes 50 ms. We found no
open Iceberg catalog that rebases appends; Polaris can only undo a compaction that is in the way, which takes back an
acknowledged commit.

## Whose decision

Rebasing whatever is labelled `append` would be the fastest default, and wrong. Iceberg gives that label to validated
insert-only row deltas, and Flink and Kafka Connect rely on the 409 to run their duplicate checks again. So an asserted
base is strict until the client or the table's owner consents, and a stream is never moved past its own newer commit.
[rebase-by-default.md](rebase-by-default.md) later dropped the need for consent where a summary shows what the retry would do.

## How

| Option | Verdict |
| --- | --- |
| Replay the operation with Iceberg's library on the head | Needs whole metadata, rewrites manifests, and polls with 10 ms sleeps. |
| Merge the three manifest lists: base, sent, head | No manifest is rewritten, and a writer's own merge is kept. Works only if the manifests it replaced are untouched. |
| Take the added and removed files, and write manifests for them | Always possible, but reads and writes more. |

`ManifestRebaser` tries the second and falls back to the third. The same code renumbers the parentless snapshot of a
`REPLACE TABLE`, and the append endpoint shares everything after it.

`RebaseEquivalenceTest` delivers stale commits in random order and has Iceberg's library repeat each accepted one on a
second table. Files, sequence numbers and applicable deletes must be equal. Row ids are equal too when nothing merges.
With merging they cannot be: Iceberg skips a range of ids at each merge, and the two tables merge at different moments.
There the test requires that ids are unique and never change.

## Wrong guesses

- Comparing file counts in the manifest lists looked like enough to catch a list built on an older parent. A field report
  test showed a stale list that loses nothing and brings a deleted file back, and a merged one can swap n files for n.
  Whenever a snapshot replaces manifests, their files are now compared one by one.
- The file guard was going to be kept by branch name. Fast-forwards and rollbacks move files between branches without a
  new snapshot, so it asks instead whether the snapshot that added the file is an ancestor.
- A writer's manifest leaves its sequence number to the list, so a rebase kept the file and renumbered its entry.
  PyIceberg caches entries by path: after a rebased transaction it wrote the old number back, and an older equality delete
  hid an acknowledged row. A 409 would refuse that process for ever. Now the bytes are copied to a new path, which costs one
  more PUT beside the list's and no more waiting. Copying only for requests with several snapshots would save that PUT, but
  any client may read its own list before it commits. A stale entry that arrives all the same goes through `ManifestRebaser`
  onto its own parent.
- The summary was thought to show every MERGE. Only Spark 4.1 marks one. Trino's request differs from an INSERT's only in
  lacking statistics, and earlier Spark's not at all, so their owner has to say that there are none.
- Refusing every racing `REPLACE TABLE` whose sort order was renumbered failed Iceberg's catalog tests, in which it must
  land. It is refused only if a file names the lost number.
