# Nodes refused work while another's cores stood idle

- **Found by** a tester, a model, at full size on 0.6.0.
- **Showed:** after a fault at the peak, two nodes refused 3,400 requests a second each, beside one with 3.2 idle cores. A thawed node took 20 s to get its share back, and a cold one got more than it could serve.
- **Cause:** a busy node was compared with the median one, and a weight grew by the clock. Time that the host stole counted as a node's work.
- **Fix:** [weights follow spare cores](../spare-cores.md).
- **Tests:** in `ShareTest`, from `nodesThatAreShortOfCoresPassTablesToAFasterOneAndStillCountAsSound` to `aColdNodeTakesNoMoreThanItCanServeThoughTheOthersAreAsLate`, and `HaProxyOwnersTest.aRefusalThatWasForwardedTeachesItTheNextOwner`.
- **Cost:** more tables move after a fault. Under load, a weaker machine's weight stays below 100.

## A node that was busy when it froze kept its weight

The manual says that a freeze of 2 s takes a node's weight. But a busy node's late runs are excused for 15 ticks, and a frozen node has no ticks. That is now a time.
`ShareTest.aNodeThatWasBusyWhenItFrozeGivesUpItsTablesAllTheSame` failed before.
