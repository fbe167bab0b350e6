# Ending a turn whose writer has left

## The problem

A stock overwrite that finds a conflict leaves without a request, and its turn held appends for up to 5 s. [A flat limit of a second](streaming-profile.md#an-abandoned-turn) starved the slow ones that were still at work. So the owner needs evidence that the writer has gone.

| Evidence | Verdict |
| --- | --- |
| Its connection closes | A pool keeps it open, and a balancer hides it |
| Its lost attempt's manifest list disappears | Chosen. `SnapshotProducer` keeps the lists of all attempts until the commit has ended, and `cleanAll` then deletes them. A `ValidationException` is one of the failures that it cleans up after |

The earlier entry dismissed this since it "saves only the second half of the turn". But the first half is the writer's work, for which the turn exists.

The owner looks for the list four times a second, in turns of over 1 s only. That is at most 20 requests to storage for a turn. The table's debt is then the time that the turn lasted, and not its whole length.

A turn belongs to a client, and its list to that client's last lost commit. If the list is gone at the first look, the turn is for another of its commits, and runs its course.

## What is left

- A writer that is killed, or whose keys cannot delete, still holds appends for up to 5 s.
- Appends still wait while a statement validates, for as long as that takes.

## Measured

One node, and a stock Java overwrite whose first two attempts take over 2 s. Its third finds a conflict after 0.3 s. Three tables each:

| | Appends were held after it had left, ms | The slowest append, ms |
| --- | --- | --- |
| Before | 4,547; 4,373; 4,396 | 4,876; 4,702; 4,647 |
| After | 180; 190; 195 | 519; 510; 507 |

**It did nothing for `strict-beside-appends.json`,** whose appends still had a p99 of 5.2 s in one run on a busy machine. We take its overwrites to be still validating when their turns end.

Nobody gave up in that run, but a stock delete took 19 s, and the workload keeps 10 s of history. A delete whose starting snapshot expires meanwhile fails with "is not an ancestor", which fits the few that give up at the peak.
We did not catch one in the act. Letting a short turn go before a long one is the thing to try.
