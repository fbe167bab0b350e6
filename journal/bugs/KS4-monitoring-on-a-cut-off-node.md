# A cut-off node showed its monitoring to a revoked principal

- **Found by** a model, reading the fix for KS4.
- **Showed:** for up to an hour, a node without a majority served `/metrics`, its status and the overview by the last rules that it knew.
- **Cause:** it could not tell being cut off from the others' being down.
- **Fix:** every revocation now [leaves a notice](KS5-stale-grants.md#a-restore) in storage before it lands. The node looks for the next notice of the caller's secret,
  of the principal, and of one grant that admits it (`Revocations.hasMissedOne`). If it finds one, it waits for a majority and then answers 503.
- **Test:** `EndedAccessTest.aNodeThatIsCutOffShowsItsMonitoringToNoRemovedPrincipal`, `norAfterANewSecret`, `norAfterItsGrantWasLoweredThoughOtherRevocationsChangeNothing`.
- **Cost:** only without a majority, and not for `admin`: six reads of each location for a request. While storage hangs, a scrape takes 6 s where it took 2, so the console
  waits 10 s for the overview where it waited 6. A notice of a failed attempt or a drill shuts its principal out of such a node too, as does the loss of the one grant that
  is looked up while it has others.

## What is left

[Closed since](../access-in-doubt.md). A node that reached neither a majority nor storage still went by its last rules. Two histories look the same to it.
In one the others and storage are down, nothing has been revoked, and the manual promises the monitoring. In the other it is cut off, and the manual promises the revocation.

| Idea | Why not |
| --- | --- |
| Refuse when storage is silent | After 30 s without storage no node can confirm its rules, so every monitor but `admin` would go blind in the outage that `WaybillStorageUnreachable` is there to report |
| Have a revocation wait for every node | One dead node would block it |
| Trust the rules on a restarted node's disk, less the notices | It may have missed revocations by a release that left none. So it still admits only `admin` |
