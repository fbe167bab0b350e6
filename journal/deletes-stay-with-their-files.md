# One rule keeps deletes with the files that stay

## The problem

The manual promised to keep "a delete file that was dropped though it still applies". The code knew two ways in which that happens, both habits of Iceberg's library:
a compaction that races with an equality delete, and an overstated least sequence number. A tester, a model, found [a third](bugs/dangling-clean-up-drops-global-deletes.md).
A test of six kinds of delete file against three operations then failed in all 18 cases on release 0.5.0. So the promise held only for what had been seen.

## The rule

`NeededDeletes` judges the result. A removed delete file stays if a scan of the new snapshot would apply it to a live file, unless the snapshot has deletes in its place.
`DeleteIndex` is the scan's rule, and `Replacements` says what counts as "in its place". The two earlier cases are instances: a compaction's output is a live file like any other,
and a manifest that may overstate its least number is one that must be read.

| Option | Verdict |
| --- | --- |
| Refuse such a snapshot | The library's retry drops the same file, so a compaction beside a sink would never land. Keeping a delete file changes no row |
| Judge by sequence numbers and partition hashes alone, without decoding | Not built. Our own compactor calls a delete dangling when bounds rule every file out. The catalog would keep it, and the compactor would rewrite a file in every round to get rid of it. For the same reason the rule knows that a vector hides position delete files |
| Ask for a replacement for each file that the old deletes reach | Not built. A rewrite of a partition's position deletes into one file for each data file leaves nothing for files that had no deleted row, so it would never take effect |
| Read the delete files | Exact, but a commit would read data, and nodes have no Parquet reader |
| Take any new deletes in the partition as a replacement | A sink's new deletes would then excuse the loss of its old ones. So only a `replace` gets that credit, and only for a file that its writer could see was still in force |

A file can also lose its deletes while they stay: a `replace` removes it and adds it again under a later number. Keeping a delete file cannot mend that, so it is refused.
An overwrite may still do so, since it may mean to bring the rows back.

## Cost

| The snapshot removes | It reads |
| --- | --- |
| No delete file | Nothing |
| Deletes older than all data by the list, those of a file that goes too, or a vector that it replaces | Nothing |
| Others | The data manifests that are old enough and whose ranges have the partition. For global deletes, all that are old enough |

`KeptDeletesTest.theManifestsOfOtherPartitionsAndOfNewerFilesStayUnread` counts those reads. Nothing was timed.

## What it cannot see

- A `replace` whose new delete files lack some of the old rows. For vectors the row count is exact, so one that shrinks is refused.
- Position deletes for a whole partition whose files have all gone. They stay until the partition's older files are rewritten or its deletes are. That costs scans a read, and no row.
- A request that creates its table, or adds the spec that its removed deletes use. There sequence numbers alone decide, which keeps more.

## A wrong guess

We expected the rule to replace `RebaseRules.requireOwnDeletesKept` too. It does not: a retry's entry has its first try's number, and a rebase changes the result after it was judged.
In one of 30 random transactions the new rule now refuses first, with 400 where that check gave 409.
