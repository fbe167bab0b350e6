# A promotion or a restore left a team's warehouse, and did not say so

- **Found by** a tester, a model, on real processes.
- **Showed:** a backup of 0.6.0 was restored in place, and that cluster was restored once more. Its promoted standby answered 503 for `sales`. So did a cluster restored from a backup older than a rolling move, in the middle of which the nodes had died. Neither command warned.
- **Cause:** rows of 0.6.0 name no home, so their restore counts as a copy, and a promotion inherited only the copy's own claims. The restore's warning went by the backup's rows alone.
- **Fix:** a promotion records which cluster it followed, and inherits that one's claims too. The warning also reads the notes of homes.
- **Tests:** `LocationClaimTest.aPromotionInheritsWhatTheFollowedClusterHeldThoughThatDescendsFromACopy` and `HomeNoteTest.aClusterIsAwayWhileItHasTwoHomesThoughBothAreReached`.
- **Cost:** one more listing for each location after a restore with further warehouses. The warning is still a forecast, since it does not read the warehouse's claims. `warehouse list` has the answer.
