# A time that one wrong clock cannot move

Keys expire by time, and expiry cannot be undone. A clock two days ahead would erase every record, and one two days
behind would refuse every fresh key. Yet after a real downtime of two days, time must jump.

| Option | Fails when |
| --- | --- |
| The leader's clock, never stepping back | It jumps ahead |
| The same, with a limit on each step | The cluster was down for long |
| The median of the voters' clocks | One of three is down: two clocks have no median |
| The lower of two | That one is behind: time stops, and fresh keys look like the future |
| The monotonic clock, clamped between what a majority has passed and what a majority has not reached | Chosen |

The monotonic clock is the third witness when only two voters are up. With three, both bounds are the median.

- Every node keeps this clock, not only the leader, so failover does not wait for it. Nodes also take up each other's
  value, which covers a restarted node whose only peer has a wrong wall clock.
- A jump needs two surveys in a row. One survey could catch two clocks that were wrong one after the other.
- When ahead, it runs 10% slow instead of stopping, for the same reason that the lower of two fails.
- `now()` is the time of the last applied entry, never the estimate. Otherwise a node could call a key expired that the
  log then accepts. So a leader opens its term with an empty entry, and confirms no read before it.

One case is undecidable. After a full restart with two voters whose clocks differ by two days, either one is ahead or the
other is behind. We take the earlier time, because lagging refuses keys for a while and leaping erases them for good.

## A leap has to last

Two of three clocks that were a year ahead for one second moved the time for good, and every fresh key was then refused.
A running cluster has a better witness, its monotonic clocks. But they stand still while machines are suspended, so they
cannot simply win. A leap of over 30 s is now followed after 10 s if every voter that answers has made it, and after 10
minutes against a dissenter. Both figures are judgments, not measurements.

Doubting every leap would break the undecidable case above: the time that lags there must jump when the third voter
returns. So only a time that a majority of wall clocks has agreed with is defended. A starting node inherits that from a
running one, or two restarts on wrong clocks would carry the third along.

## Every jump is distrusted

Six expected failures had one cause: a jump of the clocks was believed, and counted as waiting. Each earlier fix had tried to tell a harmless jump from a
harmful one. `StandstillWatch` had grown to a timer, a scan of the log's tail and a file on disk, and still missed an outage in which no command waited.

| Option | Outcome |
| --- | --- |
| Keep telling a downtime from a standstill | Three rounds of fixes, each with a case left over |
| Record every gap between two entries' dates | Not enough in principle: entries can be appended, and not committed, at short intervals |
| Record from the last entry that the leader has applied, whenever that is over 5 minutes old | Chosen. It is six lines in `Sequencer`, and `StandstillWatch` is gone |
| Ask storage's clock only when the voters disagree | Two wrong clocks that start before the third agree with each other, and so do all on one machine |
| Have storage's clock confirm the time always | One wrong clock in storage would stop a running cluster |
| Have it confirm only a jump of over 5 minutes | Chosen. A running cluster never asks |

We had rejected both chosen options before, for their costs, and those are real. A cluster that is often stopped purges late, since only its running time counts.
A storage clock that is behind stalls changes after a long stop. But both end by themselves or by setting a clock, and an expired key or a deleted file does not come back.

Three things showed only while building it:

- **A restored log must not begin while a jump is held back.** Its first entry's date is the bound below which unknown keys are refused. Dated at the backup's time, it would let
  the lost keys land again. So a log without entries waits, reads included.
- **Silent storage and storage without a clock differ.** Both used to be "no referee". Silence must confirm nothing, or an outage at a start would let any jump through. A FileIO that
  cannot list can never confirm, so there the voters decide alone.
- **The age of the last survey is no test for a pause.** With a long election timeout and a frozen voter, a survey takes seconds. `LeapWatch` compares the wall clock's lead over the
  node's running time with the lead at the last survey but one, since a jump takes two. Reads wait for it, so one clock that leaps costs a delay and no 503.
  Its first version measured against the ledger's clock, so the lead from before a jump hid a pause just after a start. Repeating its test on two loaded cores showed that, in 5 runs of 12.

Checks on real processes can no longer reach a purge by restarting with later clocks. They need clocks that run fast, the monotonic one too.
