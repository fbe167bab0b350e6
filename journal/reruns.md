# When a rerun is "done"

Lines and records stay, but [one rule](one-rule-for-runs.md) has replaced the spans, milestones and chains below.

## The problem

A writer's record was one row, its highest number, and knew nothing of branches. Small programs against a real cluster
showed both ways to be wrong. A run that had been rolled back was acknowledged and added nothing. A Spark epoch landed
twice while its snapshot was kept: we had assumed that a 409 makes Spark look for its epoch again, and it looks only once.

So the question is not "has this number been seen?" but "does this branch descend from where it landed?", and it must
still have an answer after expiry.

## Options

| Option | Why not |
| --- | --- |
| Rewrite the records at each rollback | A branch can move in many ways, a rollback would cost as much as it discards, and rolling forward again would need the records back. |
| Search the head's ancestors' summaries | Linear in history under the table's lock, blind after expiry, and a summary does not name the principal. |
| The ancestry that rebases used: stretches of consecutive snapshots, linked through the parent's row | That row lapses a day after expiry. Keeping it would cost a row for every commit once two branches take turns. |
| **Lines**: a first child continues its parent's line, and only a further child makes a row | Chosen. Two busy branches are two lines for ever, and a commit on top of the last one writes nothing new. |

These were weighed on paper; only lines were built.

A run's record was a 24-hour note at first. That fails for the commonest writer, a nightly job: its last run but one is
always older. Records now last as long as their snapshots and a day more. Those of discarded runs stay, since without one
a rerun below the highest number looks like a skipped number. Each record names the number before it on its line, so a
writer that counts in offsets can use a new, lower one after a rollback.

We judged one gap too rare to close: a run that was discarded, run again, and then forgotten leaves only its discarded
landing, and so looks due. The simulation made it land twice within its first 200 seeds. Each line now keeps the span of
its numbers that have lapsed. To see that the checks bite, we made every record count as on the branch (17 of 60 seeds
failed) and dated snapshots by the ledger again (all 60 failed).

Where the records cannot tell, the answer is 422: never "done", and never a second landing. Flink is the exception. Its
checkpoints can repeat and restart, so there is no order to refuse by, and a forgotten commit lands.

## What a second reading found

Each of these was reproduced as a request and a wrong reply first.

| Wrong guess | What happened | Now |
| --- | --- | --- |
| A bounded list may drop its oldest entry | A writer that used 16 other lines lost its first, and a forgotten run landed twice there. | A dropped line's numbers go into one set for "some older line", which gets a 422. |
| The first format's last run stands for the earlier ones | It stands only for its own line, so an earlier run landed twice after a rollback. | Those numbers go into the same set. |
| A forgotten run may always be refused | After a rollback to last month's tag, every night since was refused for ever. | Expiry keeps one milestone for each ref that has part of a line: the highest number before it. Keeping the records instead would cost a row a run for as long as any tag exists. |
| One span holds a line's lapsed numbers | Rerunning 4 and then 10 blocked 5 to 9. | Four spans, closing the narrowest gap. |
| Counts tell encrypted Flink commits apart | Two commits of one checkpoint with one file each were one run, and the second's rows were lost. | A commit that shows no files is no run. |

The first fix took any record to list all of its run's landings. A model test that lets days pass made a run land twice
with one of its four seeds: a run that lands again after its record has lapsed gets a record without the earlier ones.
A record now says whether it is whole.

Flink's limit of eight stays. A job that restores from further back also reads its source again from there, so no guard
on its one pending commit would keep its rows single.

The guards add no read to a plain commit. Counted at the ledger's rows, a warm append makes 9 reads against 8 in release
0.1.0, and a stock commit 16 against 13. The others are for the index of directories, inherited properties and one more
look at the parent.

## Partial repeats

Checking that a repeat's other updates hold in today's table would refuse a true resend once someone has changed a
property since. So a snapshot keeps hashes of what else its request did, and a repeat must ask for a subset. Removing
snapshots is tied to the request's own snapshot, because the client then deletes what *its* history no longer needs.

The hashes first named tables by name, so a table that had only taken another's name counted as updated. They now use its
id. And a client words its updates by what it finds, so the rerun of a REPLACE TABLE never matched. An update that would
change nothing is now left out of the comparison.

## The file guard

An overwrite that adds files may be a copy-on-write update, so its inputs count as rewritten, and an overwrite back to an
earlier file was refused. Trusting every overwrite would let a restarted one double rows. A rewrite now notes its outputs,
and an input is refused only while one of them, or of their successors, stays.

## Times

The ledger's time moves only with log entries, so snapshots were dated up to 300 ms early. They now take the node's clock
when that is ahead by less than 15 s. A metadata log with gaps sends DuckDB, by its source, to an older table. Pointing a
gap at the next file does not help, because the newest file is never in the log. The log now starts again at a gap.
