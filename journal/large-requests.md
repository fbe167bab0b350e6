# Large requests and uneven traffic

Only appends and loads had been timed. `EndpointBenchmark` now times the rest at two or three sizes, and we wrote
workloads meant to hurt. The machine was shared and oversubscribed throughout, so only large differences count.
[docs/reference/endpoints.md](../docs/reference/endpoints.md) has the current figures.

Files in a commit, tables in a transaction and snapshots in a registration all cost in proportion, and we left them alone.

## Schemas

Adding a column to a 5,000-column table took 87 ms, and 752 ms after 50 others, under the table's lock. Every change to
a definition printed and parsed all of its schemas.

| Option | Outcome |
| --- | --- |
| Share parsed schemas between versions | Not built: it keeps every schema parsed in memory, and a cold table still parses all. |
| Keep each schema compressed, and parse on demand | Chosen. 87 to 178 ms in three runs, with a reply that still holds all 57 schemas, uncompressed. |

Iceberg's builder gives a new schema the id of an equal one, or else the highest id plus one. So it is shown the current
schema, the highest, those that the updates name, and those whose columns hash alike. `SchemaHistoryTest` compares 900
random commits with a builder that sees everything.

## Listings

A listing built a JSON tree, and now writes names straight into the reply. For 300,000 tables we measured 387 ms before, and
380 and 267 ms after, which is within the noise. We kept it because it holds no tree. Listing views still passes over the
tables' names, at 0.4 µs each; a second index did not seem worth a row in every create, rename and drop.

## Transactions on busy tables

`hot-transactions.json` offers 84 transactions a second, most of them on six tables that also take appends. Only 34 a second
landed, and appends took 7.8 s at p99. There were three causes.

1. Our client sent every transaction as strict, and needed 10 tries for each. It cannot tell from a `TableCommit` whether
   the append was validated, so the application now says so, with `commitAppends`. The benchmark's native workers use it.
2. Each transaction had each of its tables to itself, though rebasable ones on one node queue without conflict.
   `SharedTurns` lets all that arrive while a turn is being asked for share it. With these two changes all 84 landed, at a
   median of about 500 ms.
3. Three nodes still waited for each other in chains, each holding one table while it queued for the next. Sending all
   transactions to one node gave a median of 58 ms on a quieter machine, and in back-to-back runs 326 ms against a
   collapse. But on `transactions.json`, where transactions seldom meet, that node became the limit: a median of 12.7 s
   against 2.7 s.

So `Crowds` sends a transaction to the one node only if a table of it is in many others. We set the threshold with three
catalogs in one process and 25 ms added to every hop, which takes the shortage of CPU out of the result.

| Crowded from, per second and node | Transactions, median ms in each run | Appends |
| --- | --- | --- |
| Always | 495, 496, 533 | 254, 260, 295 |
| 1 | 509, 564 | 276, 320 |
| 2 (chosen) | 622, 758, 789 | 293, 295, 362 |
| 4 (our first guess) | 1,225, 1,682, 2,120 | 442, 500, 529 |
| Never | 2,572, 3,178, 3,951 | 584, 617, 830 |

By our estimate, 1 would put half of `transactions.json` on one node, and 2 about 42%. In the same rig at 10 ms a hop, that
workload's 470 transactions a second took 102 ms at the median and 236 ms at p99.

We rejected skipping the turns of tables that have had no commit lately. A table looks just like that during a slow
writer's turn, and that writer would starve.

It still collapsed when the nodes were short of CPU, or storage was slow. [Loans](loans.md) have since replaced `SharedTurns`
and `Crowds`.

## Row deltas

Twelve row deltas a second on one table, amid appends and compactions, collapse. They are strict, and Iceberg's
validation reads a manifest list for each delete since the base, so a turn grows with the wait for it. The catalog could
check a position delete's file as it checks a compaction's, but the rule is that deletes stay strict.

A later profile put the time elsewhere than we had assumed. At 100 delete manifests each writer merged them itself, one
after another and inside its turn, and our client parsed the whole history for each validation. The catalog now merges delete
manifests too, and the client [shows an update less](client-cost.md#showing-an-update-less). Nine row deltas a second on each of
20 tables, amid appends, went from 42 landed of 219 offered to all of 180, with a p99 of 415 to 429 ms. Those runs were on
different days and hosts.

Under overload the benchmark reported "Snapshot X is not an ancestor of Y". That comes from `BaseRowDelta.validate`, when
the workload's own `expire` has removed the base after 10 s. Two overloaded runs without `expire` had over 1,100 give-ups and
no such error, and a shorter one with it had 83. Overwrites and compactions meet the same case with a `ValidationException`,
and count as invalid. We left these as give-ups, since the wait is ours.
