# Stock Java's removal of a branch discards a commit that it never saw

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, an expiry planned to remove an aged branch, which then got a commit and a longer retention. Sent 30 hours later, the expiry removed it, and no ref kept the commit.
- **Cause:** the library asserts nothing about a ref that it removes, and the catalog doubts such a plan only for a day.
- **Open,** rank 2.
- **Suggested fix, untried:** answer 409 at each doubt, and tag the head of every other unasserted removal. `DROP BRANCH` would then free nothing for a week.
- **Test:** `UnseenLossesTest.anExpiryThatArrivesADayLateKeepsTheCommitThatItMissed`.
