# A load that its client timed out and resent got no turn

- **Found by** the tester `t4-turns`, a model, by reading. The fixer, a model too, showed it on real nodes.
- **Showed:** in a line of 28 strict writers of 0.5 s each, Waybill's Python client gave up on 8 of 16 commits, on one node and on three. The other writers gave up on none.
- **Cause:** that client resends a load after 2 s, and the Java client after 10 s. The first sending had used up the turn that was owed, so the resend passed at once and its commit lost again.
- **Fix:** a load whose sender hangs up gives back its claim and any turn that it holds. The resend keeps the first sending's 20 s, which end before the clients' 30 s for a read.
- **Tests:** `TurnsTest.theResendOfALoadThatTimedOutGetsTheTurn` and `resendsShareTheFirstSendingsTwentySeconds`.
- **Measured** afterwards: 9 of 9 landed at the second attempt.
- **Limit:** a resend that overtakes the hang-up looks like another thread's load, and passes. That costs one attempt, and the writer keeps its place.
  With a script that resends after 10 s without a pause, as the Java client does, 8 of 30 resends passed at once, and no commit gave up.
