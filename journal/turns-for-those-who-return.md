# Turns for those who return

## The problem

[The forecast](turns-beside-appends.md) gave a validating writer up to 5 s at its first retry, and took each such writer for one that reads every list. That failed in three ways:

- Appends beside stock overwrites had a p99 of 3 to 4 s. In a soak the table stood still for 3 to 5 s twice a minute, and about half of those turns ended with no commit.
- One abandoned long turn barred all others for up to eight minutes.
- At 60 commits a second every forecast is long, so that bar can also fall on row deltas which read nothing. In 150 s of the soak, 14 of 23 used up their retries.
  That cause is a guess: the runs below did not reproduce it.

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

## Before and after

`ed105c93` and the turns of `0a7f9723` ran side by side, once each, with slow blobs. The generator's runs lasted 70 s on twelve quiet cores.

| Workload | Append p99, s, before and after | Gave up | Also |
| --- | --- | --- | --- |
| `strict-beside-appends.json` | 4.0, 2.0 | 0, 0 | Overwrites landed at 0.3 and **0.1** a second |
| The same with seed 2 | 3.8, **4.0** | 0, 0 | 0.3 and **0.1** |
| The same with seed 3 | 2.0, 1.9 | 0, 0 | 0.4 and **0.2** |
| One of the peak's hot tables, with 25 stock loads and 0.3 stock row deltas a second | 2.0, 1.4 | 0, 0 | The slowest row delta took 5.5 and 2.2 s |
| 60 appends a second under a window of 200, with Iceberg's own client sending an upsert every 3 s and hopeless overwrites. 150 s on shared cores | 3.7, 0.5 | All 47 upserts landed in both | 18 and 13 overwrites failed |
| The same with few overwrites, whose first attempts took seconds | 0.5, 0.7 | Likewise | |
| 60 commits a second, of which 10 are row deltas or overwrites, and one of those is stock | 5.3, 4.8 | 24, **33** | About 45 stock row deltas were offered |

Two soaks of 30 minutes, before and after, show the trade most clearly. Stalls of over 3 s fell from 59 to 19, and stock upserts that landed rose from 61 of 286 to 284 of 289.
But stock overwrites and position deletes that landed **fell from 157 of 459 to 16 of 456**.

## The peak's busiest tables

The whole peak still lost about one stock row delta a minute. We gave six tables the mix of its busiest ordinary one, with blobs of 55 ms and about twice its stock row deltas, for 110 s on shared cores.
Three row deltas outlived their 10 s of history, and turns lapsed for 139 s in all. The log suggested two false proofs, which `3a68a4ba` closes:

- A first attempt also writes manifests, so 1.1 s and then 1.4 s passed for keeping up. A retry of over 1 s now gets no margin against the first attempt. A long valid statement then usually lands at its fourth.
- Transactions borrow these tables, and the next node took every loser for proven. An unproven writer's note now owes it nothing.

| Seed | Build | Row deltas that gave up | Slowest that landed, s | Overwrites that gave up | Append p99, s |
| --- | --- | --- | --- | --- | --- |
| 1, one after the other | `0a7f9723`, `3a68a4ba` | 3, 0 | Not noted, 5.6 | 0, 1 | 4.4, 2.0 |
| 2, side by side | `0a7f9723`, `3a68a4ba` | 0, 0 | 8.1, 15.6 | 2, 2 | 2.8, 2.9 |
| 2, side by side | `ed105c93`, `3a68a4ba` | 1, 0 | Not noted, 13.8 | 1, 1 | 4.1, 2.3 |

So it is no sure cure. Row deltas still come close to their limit, and an overwrite that stays valid while it falls behind gives up on every build. Serving short turns before long ones was not tried.

## What is left

- **A proven writer can still abandon or overrun up to 5 s** (`RevalidationsTest.aLongTurnThatIsAbandonedHoldsAppendsForASecondAtMost`). The last row shows it at its worst. Each of its stock row deltas reads
  ten more lists for each second of its age. While a turn holds the table, those that wait seem to keep up, and the burst after it defeats them. More of them give up than before.
- A statement that must read every list, on a table with over about three commits a second, lands only if it needs under a second. That is the price, and it halved the overwrites above.
- Each of a table's first four unproven lapses still costs a second, which is much of the p99 of a short run.
- A Java writer with no retries of its own has a new snapshot id each time, so it is never proven.

## Five strict commits a second

Forty strict writers that only append, with one commit in flight each, landed 4.5 a second. From a load to the queue took 168 ms, and 54 more to the next turn, and no turn lapsed.
Offered 61 a second, the table took 5.1, of which 0.6 were the unaided clients'. To see what the catalog's two waits could give, three clusters ran side by side on shared cores:

| Trial | Commits/s | Nodes' requests to storage for each |
| --- | --- | --- |
| As built | 4.4 | 23 |
| `check-data-files=false`, which bounds what an earlier check of the data file could save | 4.7 | 20 |
| Every request that may be hedged is sent twice at once | 5.2 | 34 |

So moving the check does not reach 5. Sending twice does, but only because the blob service draws each delay afresh, and it spends the budget that protects storage in trouble. Neither was kept.
The other three waits are the writer's own, and it cannot begin them before the last commit is in the log. **The target stays missed by a tenth.**
