# Turns

## The problem

Among 40 strict writers with default retries, about 30% of commits gave up on the reference server, and the luckiest
writer landed three times what the least lucky did. A trial with a proxy that held each loser's next load until its turn
ended the giving up, at the same throughput.

## Decisions

- The turn starts at the load, not the commit: a commit is already stale when it arrives.
- Only a lost race earns a turn. A compaction whose files are gone will not come back, and its turn would stall the table.
- Commits of others wait out the turn and then go together, so rebasable appends wait for one turn at most, however long
  the line.
- A turn starts short, at three times what turns have lately taken, and grows fourfold for a writer that overran it. A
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
