# Two kinds of standstill went unrecorded

- **Found by** the tester `t3-ledger`, a model, in [the first fix](drop-that-waits-through-a-standstill.md).
- **Showed:** a drop was purged seconds after an outage of 26 hours in which it could never be undone. In one case it waited for a majority. In the other a short standstill came just before the long one.
- **Cause:** only a node that was in touch with a leader noticed a standstill. And the record was a command of its own, which could wait through the next standstill and land with its old end.
- **Fix:** the leader puts the record into the entry that moves the time, so no node has one without the other. The file `stood-still` and the retries are gone. The stretch begins where the leader saw the time stop,
  or else at the last command in its log that it has not seen applied while the time was current. Stretches that overlap count once.
- **Rejected:** recording every gap between two entries' dates. Each downtime would put deletions off, and elections in a long outage leave only short gaps.
- **Tests:** `StandstillTest.norIfItWaitedForAMajority`, `norAfterTwoStandstillsInARow` and `stretchesThatOverlapCountOnce`.
  The tester's first script now undrops the table. In the second, an undrop that got 503 lands when storage returns, so the script's last undrop gets 404 for a table that is back. With another change in its place, the last one succeeds.
- **Cost:** a store that was killed may not know that its last commands were committed. If they are among the log's last 1,000 ticks, a downtime after that counts as a standstill.
  An uncommitted record keeps a later term from beginning without marks, as any command does.

## Three more

These were listed from the code with that fix. The fixer `core`, a model, took them up.

- **Showed,** on real processes: a drop waited for storage and landed just after the clock had leapt 26 hours, while the node still doubted the leap. Undrop got 404 within 30 s. So it did if the node was stopped cleanly in between.
- **Cause:** a command counted as seen on time if the ledger's own clock agreed, or if the store had it at a start.
- **Fix:** the node's wall clock must agree too. A clean stop writes the last such index to `on-time`, and a start trusts no more than that.
- **Test:** `StandstillTest.norIfItLandsAsASuspendedMachineResumes`. The script now undrops the table, and an acknowledged drop still loses its day in a clean downtime.
- **Cost:** a downtime after a crash counts as a standstill whenever a command is among the log's last 1,000 ticks.
- **Left open then:** an outage through which no command waited counts as a downtime if the nodes had no leader, or the next leader has just restarted. Every wait has then run its full time since its command was seen,
  but nobody could undrop. Only recording every downtime would cover it. That was not tried: a cluster that is often stopped would purge days late.
  [Every jump is now recorded](../ledger-time.md#every-jump-is-distrusted), which replaced all of this.
