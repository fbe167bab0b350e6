# Ledger tests that timed out on starved cores

At a load average of 300 to 400, four tests of the commit rule each waited a minute in vain. Their logs were not kept. Eight JVMs on one
core brought timeouts back in all three classes, within five minutes. There were three causes, and one was the system's.

| Test | Failed | Cause |
| --- | --- | --- |
| `ShortRollbackTest`, three cases | 8 of 9 runs of the class | A bug: a skip to a term that was not reserved |
| `UnmarkedCommitTest.aVoterThatStillVouchesGivesNoFloorUntilItHasStopped` | 3 of 4 | The test stopped only one of two clocks |
| `ForgottenVoteTest`, in its set-up | 2 of 9 | The test needed the first election to succeed |

## A skip to a term that was not reserved

A restarted voter that hears too few others for five surveys [skips all reserved terms](forgotten-vote.md). It skipped first and reserved the
next block afterwards. `ShortRollbackTest` restarts voters while storage refuses writes, and on starved cores they start over a second apart.
So one skipped, the others took its term, and nobody could be elected until storage took a write, though all three were up.

In production that needs storage that answers reads and refuses writes, and a voter that restarts while it cannot hear one other. Nothing can
commit then anyway, but reads should go on, and they stopped. No answer was wrong.

| Option | Verdict |
| --- | --- |
| Let the tests' storage take reservations | Hides the bug |
| Wait for more surveys | Only moves the threshold, and slows every restart of two voters without the third |
| Keep one more block reserved | No help: a skip passes all that is reserved, however much that is |
| **Reserve first, and go on asking the others meanwhile** | Chosen. It costs one more survey, 0.1 to 0.5 s. A later skip is as safe as an earlier one, since the node takes no part until then |

`StorageOutageTest.aRestartedVoterThatHearsTooFewOthersDoesNotStopReadsWhileStorageRefusesWrites` holds it open, and fails without the fix.
My first test restarted all three voters, and still failed with the fix. They elected a leader, but a node does not remember how far its log was committed,
so the leader took the old commands for waiting ones and wanted marks. That is the safe side, and stays: **after every voter has restarted, reads may wait for storage to take a write.**

The fix took the teeth out of `nobodyIsElectedInATermUntilStorageHasReservedIt`, which now passes without the check on votes, because nobody reaches such a term.
`votersWhoseTermsHaveRunOutElectNobodyUntilStorageHasReservedMore` guards that check instead.

## One clock of two

The test stops time so that voters go on vouching. `TestTime.stop` stopped the monotonic clock alone. `StorageLease` ages by the wall clock too, and
takes no renewal from the same monotonic instant, so every voter stopped vouching after 3 s of real time. Both clocks now stop.
I first blamed the order in which the test cuts the leader's links. By reading that is a race too, so the order is now fixed.

## The first election

The class sets an election timeout of 60 s, to stand for paused leaders. In both failures two founders stood at once, and the loser's next pre-vote was granted before
the winner had been heard. It deposed the winner and did not win itself. A cluster gets over that in one election timeout, which here was as long as the test waits.
The set-up now ends the wait whenever nobody leads.

Each mended test still fails when the rule that it guards is taken out.

## A leader's move that was asked for once

The same starvation showed a fourth cause. The heir of a hand-over can lose its election to a third voter, and `moveLeader` then waited out its
patience and failed. It now asks each later leader again, once: the log takes nothing during a hand-over, so asking without pause would stall it.
`MembershipTest.aMoveOfTheLeaderOutlastsAnElectionThatItsHeirLoses` holds that open.
