# Turns for those who return

## The problem

[The forecast](turns-beside-appends.md) gave a validating writer up to 5 s at its first retry, and took each such writer for one that reads every list. That failed in three ways:

- Appends beside stock overwrites had a p99 of 3 to 4 s. In a soak the table stood still for 3 to 5 s twice a minute, and about half of those turns ended with no commit.
- One abandoned long turn barred all others for up to eight minutes.
- At 60 commits a second every forecast is long, so that bar also fell on row deltas which read nothing. In 150 s of the soak, 14 of 23 used up their retries.

Its open test asked that an abandoned validation and a valid one both get a long turn at their first retry. Their requests are alike, so then the abandoned one stalls the table. The test and the aim contradict each other.

## What tells them apart

Coming back does. A statement whose filter meets the ingest leaves at its first retry. One that returns has also shown how fast its work grows: with *r* commits a second
and 85 ms a list, each attempt takes 1 + 0.085 *r* times the last. So waiting for a second attempt costs little on a calm table, where a long turn holds up few commits.
On a busy one the growth shows that a turn would hold up many.

Little is lost by that. A turn of 5 s covers about 55 lists, so a statement that ran for 20 s never landed beside more than three commits a second. The long first turn served
only statements of a few seconds or less, such as the generator's.

So a validating commit is now timed by its snapshot id, and gets over 1 s only once a retry has taken little longer than the attempts before it. The forecast, its reads of the ledger and the node's timing of storage are gone.

## What we tried

Single runs of `strict-beside-appends.json`, two at a time on twelve quiet cores, with a log of every turn. Nobody gave up in any.

| Rule | Append p99, s | Lapsed, s | Overwrites landed of 1.7/s | What the log showed |
| --- | --- | --- | --- | --- |
| Expect the last attempt plus its growth, and give twice that if it grew by under a half | 3.0 | 35 | 0.2 | Growth is noisy when it is a few lists. Attempts of 628 and 935 ms earned 2.5 s, and the next took 2.8 |
| No extrapolation. A quarter and 100 ms over the longest attempt. Unproven lapses may take a tenth of the time | 2.1 | 47 | 0.2 | 37 first turns lapsed, and their bursts gave the others more to read |
| The same with a hundredth | 1.3 | 14 | 0.1 | Row deltas land at their third attempt. Chosen, but with 3 s of lapses allowed in a row, so that one lapse on a hot table does not cost every row delta an attempt |

The log also showed turns given to a reader after the commit had landed. A retry's load can pass while a reader of the same client waits for the turn, and the turn that it did not take stayed owed.
Three of five lapses on a hot table were those. A validating commit that lands now settles its claim.

| Not built | Why |
| --- | --- |
| End a turn once appends have waited 1 s | It starves every writer that needs longer, and under load that is all of them |
| Watch for the writer's clean-up in storage | A conflict is found only after all lists are read, so it saves little. A managed table's clients delete nothing |
| Compare with the first attempt alone | Another thread's load makes that one look short, and a writer whose storage slows down would never get a turn again |

A first try ran four clusters at once with the quick compiler. The cores were so short that both builds had a p99 of over 12 s and about 20 gave up. It is void.
