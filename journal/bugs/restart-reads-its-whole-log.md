# A restarted node read its whole log before it served

- **Found by** a model, in a profile of a restart under load.
- **Showed:** after a power cut at the peak, a leader was elected within 6 s, and the three nodes served after 12, 13 and 18 s. The wait grew with the time since the last checkpoint.
- **Cause:** JRaft hands over every committed entry since its checkpoint, and reads each from the disk. The node dropped those that its store held, but only after they were read. That was 60% of the thread's work,
  and the thread had a fifth of a core beside the handshakes of all who had waited.
- **Fix:** `Applier` has JRaft's iterator pass over 63 of every 64 such entries, and counts the one that it reads for all, so that the next checkpoint still comes in time. A node takes one connection at a time until it first serves.
- **Test:** `ApplierTest.aRestartReadsFewOfTheEntriesThatTheStoreHoldsAndAllOthers`, `AcceptQueueTest.aNodeThatHasYetToServeTakesOneConnectionAtATimeAndAnswersThemAll`.
- **Cost:** three more private fields of JRaft's are used. Damage to an old entry is no longer met at a restart, but when another node needs that entry. [The measurements](../power-cut.md) are on their own page.
