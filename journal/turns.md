# Turns

[turns-that-help.md](turns-that-help.md) has since changed the order of the line, the length of a turn and what counts as debt.

## The problem

Among 40 strict writers with default retries, about 30% of commits gave up on the reference server, and the luckiest
writer landed three times what the least lucky did. A trial with a proxy that held each loser's next load until its turn
ended the giving up, at the same throughput.

## Decisions

- The turn starts at the load, not the commit: a commit is already stale when it arrives.
- Only a lost race earns a turn. A compaction whose files are gone will not come back, and its turn would stall the table.
- Commits of others wait out the turn and then go together, so rebasable appends wait for one turn at most, however long
  the line.
- A turn starts short, at three times what turns have lately taken, and grows for a writer that overran it. A
  fixed length is either too short for a slow compaction or stalls appends whenever a loser does not return.

## What failed

- **A convoy.** The first version let a load wait 20 s, and still gave the turn to a load that had timed out. Under the
  fault harness, whose losers often never retry, six tables fell to 0 to 3 commits a second for 45 s with no fault in
  force: each lapsed turn made the line longer. Now a waiter leaves the line after 4 s and keeps only its seniority,
  lapsed turns draw on a budget of a tenth of the table's time, and a commit that is already stale does not wait at all.
- **Shared identities.** Threads that share one stock catalog share one identity, so any sibling's success ended the
  loser's turn. One row delta among seven appenders lost 10 retries of 10. Our first cure reserved a second turn for
  the loser's snapshot id alone.
- **That cure was worse.** With 40 strict writers offering 20 commits a second, and a writer's operations overlapping,
  9.2 a second landed against 21 with no turns at all. A turn that one operation's load took was reserved for another that
  was asleep in its backoff, and the load that follows every commit took turns too. Now any strict commit of the client
  may use its turn and a rebasable one may not, each loss is counted, and the load after a commit is skipped. All 21 a
  second then landed. Many strict threads on one identity still share one place in line, since nothing in a load says
  which thread sent it.
- **Turns that grew for the wrong writer.** Every lapse made the client's next turn four times as long. But most lapses
  in `hot-rewrites.json` are overwrites that found themselves invalid and left, and their workers' next, quick commits
  then had turns of 2.4 s to abandon. The appends' p99 was 2,417 ms. A slow writer can be told apart, because it comes
  back and loses, with no load between or with the same snapshot id. Its next turn is twice what it took. The p99 fell
  to 173 ms.
- **Not growing at all in doubt.** That was the first form of the fix. A run with faults then showed strict transactions
  giving up: they load several times an attempt and draw new snapshot ids, so they looked like writers who had left. In
  doubt a turn now doubles.

## What turns cannot carry

One table took 18 appends and 13 row deltas and overwrites a second, on heavily loaded cores. A row delta validates against
every snapshot since its base, inside its turn, so turns grew from 20 ms to over 100 as the line lengthened, and more of
the waiters had become invalid and let their turns lapse. The lapse budget then ran out, and turns were refused.

| Row deltas landed a second, of 11.5; each pair ran side by side | As built | Variant |
| --- | --- | --- |
| Used turns repay the lapse budget, and first turns are 60 ms | 0.3 | 0.9 |
| First turns of 60 ms alone | 0.3 | 0.5 |
| Repayment, and the latest loser first while turns keep lapsing | 8.2 | 5.0 |
| The same, with 150 stock clients so that few threads share one | 4.8 | 3.4 |

The machine's load changed the result more than any rule did, and the last two raised the appends' p99 from 1 and 3 s
to 9 and 17 s, so none was kept. Multiplying a transaction's first turn by its number of tables went the same way. The budget
does its job, which is to keep appends moving; the strict commits are past capacity, and their goodput is not protected.
