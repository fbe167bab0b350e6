# One machine's wrong clock expired every key for good, if storage ran there

- **Found by** the tester `t-ledger`, a model. The fix for L6 caused it, and no release had it.
- **Showed:** storage and one voter shared a clock that was two days ahead, a second voter was down, and the third restarted. Retries and
  fresh keys got 422, even after the clock was put right.
- **Cause:** `LedgerClock.observe` counted storage as an independent witness, so one clock had two votes of three.
- **Fix:** the time is the earlier of what a majority of the voters has passed, and what a majority has passed with storage counted.
- **Test:** `RefereeTest`. Its two `...CauseNoJump` cases failed before the fix.
- **Cost, and still open:** two pairs of cases give the same readings. In each we chose the lag, which ends, over the jump, which does not.
  - One slow clock in a bare majority looks like this bug. It holds time back again, as before the fix for L6.
    `LedgerClockTest.aClockThatStoodStillDoesNotHoldABareMajorityBack` is now expected to fail.
  - A slow clock that storage shares with one voter looks like two voters that are ahead. Time lags until it is put right, which is new since
    the fix for L6. `RefereeTest.storageAndOneVoterThatAreBehindDoNotHoldTheOthersBack` is expected to fail.

## Why the four open cases have no fix

Each has a twin with the same readings, in which the other answer is right. T is the time that the cluster last ran.

| Readings at a start | One world | Its twin |
| --- | --- | --- |
| One voter at T, another and storage at T + 2 days, the third down | Two days passed, and one clock stood still: jump | None passed, and one machine is ahead: do not |
| One voter and storage at T, two voters at T + 2 days | Two days passed, and one machine stood still: jump | None passed, and two voters are ahead: do not |
| Every voter at T + 2 days | Two days passed: a key of time T must be refused | None passed: it must get its first answer |
| Every voter and storage at T, and a moment later at T + 2 days | All were behind, and were put right: a key of that moment must get its first answer | The machines were suspended for two days: it must be refused |

In the first three the twin is itself a test that passes: `RefereeTest.storageAndOneVoterOfThreeCauseNoJump`, `storageAndOneVoterHoldAJumpBack`, and the end of
`LedgerClockTest.aClusterIgnoresItsLeadersClockAndFollowsALongDowntime`. For the fourth it is `followsALeapOfAllAfterTenSeconds`.

Storage cannot settle the third. If it agrees with the voters the twins remain, and if its word alone held time back, one wrong clock would stop a healthy
cluster after each downtime. In the first two the ledger now knows that it may lag, and answers 503 in place of a recorded 400
([drop-while-time-lags.md](drop-while-time-lags.md)).

For keys, the last two have no right answer in both worlds. For deletions they have one, which is to wait: each jump could be recorded
[as a standstill](drop-that-waits-through-a-standstill.md). That is not built. It would put off deletions after every downtime, and a jump is also the only way in which
the checks on real processes reach a purge, so those would all have to be rewritten first.

**Since built,** along with storage's word on every long jump: [ledger-time.md](../ledger-time.md#every-jump-is-distrusted). The 503 of the first two cases is now the rule, and
their tests require it.
