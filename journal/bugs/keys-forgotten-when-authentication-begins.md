# Turning authentication on forgets the last day's keys

**Open,** rank 2.

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.**

1. On an open cluster, send two appends and a drop under keys. Create a new table under the dropped name.
2. Restart the nodes with `auth.admin-secret`.
3. As the admin, look the keys up and resend the requests, one append with a new file.

All three keys were `unseen`. The drop took the new table, the rebuilt append landed again, and the unchanged one got 422 in place of its 200. With authentication from the start, nothing landed twice.

**Cause.** `KeySpace.stored` records an anonymous key as it is, and a principal's under a hash. Neither `Decider.stored` nor `KeySearch.everyone` looks in the first place. By reading, `auth.off=true` does the same in reverse.

**Suggested fix, not tried.** Use the plain key's record if there is one, in look-ups too. Let an anonymous command apply only while `RuleRows.SECURED` is absent. After `auth.off`, give 422 to an unknown key that is older than the switch.

**Test.** `YoungClusterTest.aDropFromBeforeAuthenticationDoesNotTakeEffectAgain`.
