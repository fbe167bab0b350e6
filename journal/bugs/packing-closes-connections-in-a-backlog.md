# Packing closed healthy connections when the node was fullest

- **Found** by a model that read `LoopPacking` beside a profile in which handshakes, accepts and closes took 7% of two survivors. How much of that was packing's was not measured.
- **Causes.** A full loop shed a tenth of all its connections in each period, idle ones too, but only one that is served can be asked to move. With large pools it so closed after nearly every reply.
  And loops that were not needed went on giving up 40 connections a second each, while a backlog's new connections spread them again.
- **Fix.** A full loop sheds a tenth of what it served. Loops are gathered only while clients open few connections of their own.
- **Tests.** `LoopPackingTest.aFullLoopGoesByItsConnectionsThatAreUsed` and `nobodyIsMovedToSaveALoopWhileClientsOpenManyConnections`. Both failed without the fix.
- **Cost.** While clients open over 40 connections a second, those that they keep stay on whichever loop they have. Loops that are all in use cost a node [about 5%](../idle-cores.md#tried-and-not-kept).
