# What a standby knows of its tables' files

## The problem

Models as testers showed a standby that reported no lag and no loss for a replica that lacked whole tables, and a promotion that kept a commit whose file never came.
The design had assumed that a replica has everything within 15 minutes. Amazon documents less: any order, delays of days, and nothing from before replication was turned on.

## One answer

Three classes seemed to decide whether a table has its files.

| Class | Outcome |
| --- | --- |
| `TableSearch` | Stays, and is the answer |
| `Arrival` | Gone. It was the same walk with a filter on sequence numbers, which `TableSearch.missingFrom` now has. Merging showed that only `Arrival` read a manifest again that had come just after it was missed |
| `ImportedFiles` | Stays. It reads the heads' manifests for the guards, and fails if it cannot. It never calls a table whole: `Import` asks `TableSearch` for that |

`Arrival` remembered which manifests it had read. Now a command remembers only the file that it lacks, and searches again once that has come. By reading, a commit that is on time costs the same requests as before, and a late file two more reads.

## The tables of a checkpoint

| Option | Outcome |
| --- | --- |
| Search only in the promotion | The operator learns of it when the old region is gone, and the promotion's time grows with the catalog. Not built |
| Search all tables again and again | An idle table would cost requests for ever. Not built |
| Search each once, in the background, and then rely on the check of each commit | Chosen. A table that is whole stays so, since every later command waits for what it brings |

The search goes by the tables' ids, so one number and the list of suspects say how far it has got. They are saved with each state. A state of 0.6.0 has none, and so all of its tables are unchecked. Its pending commands are also looked at again, since it may have released one on a false excuse.

The argument had one hole: a dropped table is not searched, and its commits may be excused, but it can come back. The first idea was to mark it unchecked again. An undrop now waits for all of its table's files instead, as a register does, which needs no further state.

## A second start

A standby that begins again at a checkpoint gets the commits that it had held back, without their files.

- It first reads a late piece from the old region, so a second start needs a gap *and* an old region that does not answer, or a successor. Reading there all the time was rejected: each step would then wait for a region that may be down.
- It keeps the earlier state on offer until every table that was whole in it is whole in the new one. Requiring *all* tables to be whole would let one table that is broken in both regions pin the old state for ever.
- This can offer a state that is hours old because of one file. Which loss is smaller only the operator can say, so the status and the report name both states, and deleting a folder chooses the newer.

## Excuses

A drop, an expiry or a later version excuses a missing file after 30 minutes. All three are pending too, since they rest on the command that they excuse.
`Backlog` now applies an excused command only if nothing that its excusers rest on is held up. That is one walk over the pending commands in each step, and only while some are excused.

| The excuser is | Outcome |
| --- | --- |
| The table's last pending command | Simplest. But on a busy table that loses a metadata file now and then, each excuse would wait for the next. Rejected by reasoning |
| The commands that wrote the rows which the excuse read | Chosen: the next version for a metadata file, the drop, or the table's pending expiries |

An expiry's excuse also trusted the *next* snapshot, which may be on another branch. It now searches each later snapshot that has lost its parent.
A table whose lists go missing more often than every 30 minutes, each before the last expiry, can still wait without end. The status names its file.

## Removals of rows

A job that copies rows and then deletes them could lose them from both tables. A removal now rests on all earlier changes of its principal.

To price that, the real `Backlog` got 8,000 made-up commits: 200 a second to 80 tables, with three files each and the lags of `faults region`, up to 8 s. Each table had one principal. These are the commits that a promotion would give up, as means of five seeds.

| Share of removals | Without the rule | 80 principals | 10 | 1 |
| --- | --- | --- | --- | --- |
| 1% | 1,223 | 1,223 | 1,230 | 1,233 |
| 10% | 1,223 | 1,223 | 1,274 | 1,310 |
| 50% | 1,223 | 1,223 | 1,375 | 1,465 |
| 1%, and the first commit's file never comes | 1,288 | 1,288 | 1,698 | 3,792 |
| 10%, the same | 1,288 | 1,288 | 2,020 | 7,285 |
| 50%, the same | 1,288 | 1,288 | 2,161 | 7,916 |

So it costs up to a fifth more while files are merely late. One file that stays away can cost a shared principal nearly everything since, and fills the heap that much sooner.
It is kept: a commit that is given up is named, and its job can run again, whereas a job whose source rows are gone cannot. Two ways to win some back were not built. A setting would leave the default wrong for someone. Exempting streaming sinks would be a special case that rests on a summary.

## Moves by two principals

A job may copy rows as one principal and delete them as another, as it does between two teams' warehouses. The rule above does not tie those.

### No rule can tell

Take any commit C that brings rows and is given up, and any later removal R from another table. Two histories fit them.

1. One job read R's table as R's principal, wrote those rows as C, and then sent R.
2. C's rows came from elsewhere, and R's writer read its table to find what to remove.

Both send the same requests, with the same principals, at the same times. Grants do not part them, since C's principal reads nothing in either. Only the rows could, and they are in the file that has not arrived. A job may also have changed them on the way.
So a rule treats both alike. If it never loses moved rows it gives up R in the first, and so in the second. Since C and R were any, **it gives up every removal after the first commit that it gives up, and all that rests on those.**
One line for the whole cluster does just that, so no safe rule gives up less. The old region could only do better by holding each removal until all earlier files have replicated.

### What that costs

The real `Backlog` got made-up commits with three files each: 10 a second to 80 tables, each with a principal of its own. Every commit to an *upserting* table is a removal. These are the commits that a promotion would give up, as means of five seeds.
In brackets are the removals that it keeps though an earlier commit is given up, any of which could be half of a move. The limits on the wait were modelled by each removal's age at the end.

| Files | Upserting tables | A removal waits for its principal alone | And for all, up to 1 minute | Up to 30 minutes | Without limit |
| --- | --- | --- | --- | --- | --- |
| Up to 8 s late | 8 | 63 (2) | 64 (0) | 64 (0) | 64 (0) |
| | 40 | 63 (6) | 69 (0) | 69 (0) | 69 (0) |
| Log-normal, half within 10 s and 99.9% within 15 minutes, for four hours | 8 | 6,303 (5,177) | 6,304 (5,176) | 7,649 (3,831) | 11,480 (0) |
| | 40 | 6,303 (25,458) | 6,305 (25,456) | 12,522 (19,239) | 31,761 (0) |
| Up to 8 s late, but one has not come in four hours | 8 | 1,868 (14,424) | 1,921 (14,370) | 3,632 (12,659) | 16,291 (0) |
| | 40 | 1,868 (72,053) | 2,137 (71,783) | 10,824 (63,097) | 73,921 (0) |

The log-normal lags are a guess that fits Amazon's one published figure.

| Option | Outcome |
| --- | --- |
| Without limit | It closes the bug. But one file that stays away costs *every* team's upserting tables all of their commits since, which was four hours in place of seconds. A team whose bucket is not replicated would do that for good, and fill the heap. That is a worse loss than the bug, whose rows an earlier snapshot still has. Rejected |
| Up to 30 minutes | Up to six times the loss, and still most of the risk. At 400 removals a second it also takes 2.9 GB of heap, by arithmetic. Rejected |
| Up to 1 minute | Chosen. Where replication is prompt it closes the bug, for a tenth more commits. Elsewhere it costs an upserting table a minute at most |
| The warehouse's line, in place of the principal's | It has the first option's price for a cluster with one warehouse, and leaves moves between teams open. Not built |

`Backlog` has one line of everyone, out of which a command *lapses* once the log has gone on for a minute. A standby whose heap is full reads no further, so nothing would ever grow old. It then lets all lapse.
So moved rows can still be in neither table if the copy is over a minute older than the standby's last entry, or the heap was full. By the proof, that can be narrowed at the prices above, and not closed.

## A cluster that does not archive

The tester suggested comparing the marks with the receipts. Ticks move the marks too, and an idle cluster archives them only every 14 minutes, so the indexes tell nothing sooner. The marks that commits wait for were a wrong guess as well: ticks can get those.
But turning the archive off takes a restart, and a cluster that archives begins each term with a claim, which is a command. So a term that has sixteen marks of one node and no receipt was not archived. That also holds for clusters of 0.6.0.

## Measurements

Each is one run, on a busy shared machine. The earlier run of `faults region` lost its piece of the archive at the very start, so its drill read one file. That fault now comes later.

| Run | 0.6.0 | Now |
| --- | --- | --- |
| `faults region --rate 100 --seconds 25`: promoted, and three nodes serve | 39 and 44 s | 40 and 47 s. An earlier run took 38 and 43 s |
| The same: acknowledged commits that were not kept. Its load has no removals, and now runs longer | 633 of 2,524 | 613 of 4,307. In the earlier run, 646 of 2,940 |
| The search of 2,002 tables of one file each, with fast blobs, from a directory that 0.6.0 had left | | About 1 s |
| A promotion of those, once they were whole | | 38 s |

A promotion searches for up to 4 s before its fence and 4 s after it, but only if tables are unchecked or incomplete. Large tables and slow storage were not timed.
