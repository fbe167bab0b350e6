# After going back, `warehouse list` showed a lost warehouse as held

- **Found by** a tester, a model.
- **Showed:** the replacing cluster had adopted a warehouse. After going back to the old cluster, and 15 s after its takeover, the list showed that warehouse as held. Its first load got 503.
- **Cause:** `OpenWarehouses.holds` and `LocationClaim.isOpenQuestion` went by the cluster in the row, whatever its epoch.
- **Fix:** a tenure of an earlier epoch is an open question, as is one from before the home's last move. If the location is silent, the row's word stands, so that it can still be dropped.
- **Tests:** `LocationClaimTest.aClusterThatIsGoneBackToAsksAgainWhoHoldsIt`, which was expected to fail, and `aClusterThatIsGoneBackToFindsWhatWasAdoptedWithoutARequestToIt`.
- **Cost:** after a takeover that claims an epoch, each node may list each warehouse's claims and propose one command for it.
