# One rule for runs

This replaces the guesses that [reruns.md](reruns.md) and the pages under `bugs/` describe. A model wrote it.

## The problem

One 422 meant both "has landed" and "may have". The Java client turned it into `AlreadyCommittedException`, which the manual
explained as an earlier landing. With runs 1 and 3 on a branch, the first sending of run 2 threw it, and a job that believed it lost its rows.

Since a refusal was unsafe, each guard guessed instead: four spans of lapsed numbers for each of 16 lines, milestones for tags, a chain of
previous numbers, a walk of 2,000 summaries, 16 starts for a register. Nine tests were still expected to fail, and two of them came from the last fixes.

## The new answer, and released programs

`CannotTellException` is a 422 of its own. Two released readers shaped it.

| Reader | Tried on paper | Chosen |
| --- | --- | --- |
| A node of 6335daf reads a key's record by `Problem`'s ordinal | A new ordinal throws there. `UNPROCESSABLE` is read by old clients as a duplicate | It is stored as an expired key with a prefix in its message |
| The released Java client reads any 422 in a look-up as a duplicate | Showing it as an expired key fails too, because `findsRun` took everything but a plain refusal for a landing | The look-up has a new `outcome` and no status. That client throws, and never says "done" |

The cost is that the released client's `outcome(key)` throws `IllegalArgumentException` for such a key, and cannot resume it.

## Options for the records

| Option | Code that remains | Legal work refused | Why not |
| --- | --- | --- | --- |
| Never forget a run | The least for new tables, but a horizon is still needed for what earlier releases forgot and for registers | Nearly none | A row for each run, for ever. If every commit at the peak named one, that is 350 million rows a day, and a register would copy them all |
| Refuse every number at or below the highest that has no whole record | One number | Also parallel jobs that stage their runs out of order | A second number wins those back |
| **The highest landing, and a horizon** | Two numbers for each writer | A redo once the record has lapsed, also after `REPLACE TABLE` or a rollback to an old tag | Chosen |
| The same, with a horizon for each line of history | About 60 lines more, by estimate | Less | Which line a branch is on depends on which child landed first, so no user could predict the answer |

Only the third was built. It removed 994 lines of product code and added 731, of which 134 are new work: the numbers that outlive an erased table.

## What was tried on the way

| First version | What happened | Now |
| --- | --- | --- |
| A register makes each writer's highest number its horizon | A run that waited on an audit branch could not be picked after any register of a table with expired history: four cases of one test | The horizon is the highest number with a landing that the file does not show |
| No writer's run from a bare metadata file counts as whole | Not built: the ordinary rerun after a move between clusters would need a new number | The snapshots of a commit have consecutive sequence numbers, so the next one shows whether the run went on |
| A rerun that asks for more than its run gets "cannot tell" | The run is known to have landed, and released programs catch the other exception for it | `AlreadyCommittedException`, as before |
| Nothing that release 0.1.0 recorded is picked | An upgrade with a run waiting for its audit failed to publish it, on real nodes | That release landed each number once, so its last run may be picked |
| A pick of a run's last snapshot is the run | The simulation lost the first snapshot's rows in 2 of 600 seeds. The old rules did too | "Cannot tell" if a known part is missing |
| A part is known only by its record | After a register the first snapshot had expired, and the simulation lost its rows in 2 of 140 seeds | A part below its horizon counts as known |
| Knowing the first and the last snapshot is enough | A pick that skipped the middle one, or a first that only deleted, was called done | A pick of a run of several snapshots is recorded as a piece, and is never done |
| Parts have a horizon of their own, and no record means no part | A run of one snapshot could not be redone below a lapsed part, in about 1 seed of 150. And a part that an earlier release had not recorded was made twice | A record says that its run has had no part. Without that, the snapshots must show it |
| A register hands over a Flink sink's last checkpoint | The simulation landed checkpoint 2, then 1, and after a register 2 again | Its highest, at the cost of one small row for each Flink commit |
| The check for a missing part applies to every rerun | A run of two snapshots that was redone in one was refused. This reached main for three minutes | Only if the landing may be a pick |

## Upgrades

The rows keep their format. The horizon is written as the old span of numbers "on any line", and a landing names the next lower number as its
predecessor, which makes the old walk visit every number. To check that, a scratch build held both versions of `Runs`, and switched between them at random
in the seeded model of `RerunsTest`. In 120 seeds of 250 steps no run landed twice and none was called done where it was missing. That model has no registers and no runs of several snapshots.

## What it costs

[reruns.md](reruns.md) records that refusing forgotten runs once blocked "every night since" after a rollback to last month's tag. That is so again, now with an
honest answer and a remedy: another number, or another writer's name. A request that rolls back and redoes a run needs two commits. The rerun of a run that was published by several cherry-picks is no longer called done. A Flink job that counts from 1 again under the same id, after a register, needs a new id.
What no record can show is in [the limits](../docs/reference/limits.md#what-the-guards-cannot-know).

## Picks that an earlier release recorded

6335daf recorded a pick of a run's last snapshot as the run, with no piece. While the pick is retained its summary gives it away. Once it had expired,
a branch that also had the first part was told "done", though a snapshot between them was missing.

| Option | Outcome |
| --- | --- |
| No expired run of several snapshots is done | Not built. It refuses the ordinary rerun of every such run, for ever |
| The first part and the last snapshot must have landed in one version | Not built. One transaction can pick both, and a register gives all snapshots one version |
| A flag in the landing | No room: old nodes rewrite those bytes, and each field of the highest landing means something to them |
| **A derived run that says that the writer itself made the last snapshot** | Chosen. Only runs with parts get one. It stays out of the snapshot's origin, from which an old node would copy it to a pick |

The price is that a sound run of several snapshots from an earlier release gets "cannot tell" once it has expired.

The opposite mistake had the same cause, a fact that was read from a snapshot which may expire. A pick counted as a piece if its source's parent was gone.
But a run lands in one commit, and the source's ordinal shows whether it was the first of its commit, so that needed no new record.
