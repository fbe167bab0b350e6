# Turning authentication on forgets the last day's keys

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.**

1. On an open cluster, send two appends and a drop under keys. Create a new table under the dropped name.
2. Restart the nodes with `auth.admin-secret`.
3. As the admin, look the keys up and resend the requests, one append with a new file.

All three keys were `unseen`. The drop took the new table, the rebuilt append landed again, and the unchanged one got 422 in place of its 200. With authentication from the start, nothing landed twice.

**Cause.** `KeySpace.stored` records an anonymous key as it is, and a principal's under a hash. Neither `Decider.stored` nor `KeySearch.everyone` looks in the first place. By reading, `auth.off=true` does the same in reverse.

**Fix.** `Decider.stored` uses the plain key's record if there is one, in look-ups too. An open cluster's change carries the condition that the cluster has no authentication, so none that is under way lands after its resend was found unseen.
With `auth.off=true`, a key from before the node's first hour ended is looked for among all principals (`OpenAccess`).

**Rejected.** After `auth.off`, 422 for every unknown key that is older than the switch. Nothing records that time, so each restart would refuse the requests in flight.

**Cost.** One more look-up for a principal's key, and one more condition in an open cluster's change. For a day, any principal who knows a key from the open cluster can read its outcome, as anyone could before.

**Test.** `YoungClusterTest`: `aDropFromBeforeAuthenticationDoesNotTakeEffectAgain` and `anAnonymousChangeThatIsUnderWayDoesNotLandOnceAuthenticationHasBegun`. `OpenAccessTest.aPrincipalsKeyStillAnswersOnceAuthenticationIsTurnedOff`.
