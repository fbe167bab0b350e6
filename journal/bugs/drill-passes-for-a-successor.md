# A drill from a backup can pass for a successor

- **Found by** a model, on real processes. It came with [the search for stand-ins](stand-in-goes-unnoticed.md), and went with it when [epochs](../epochs.md) gave a backup its own `--drill`. The rest of this page is from before.
- **Showed:** the live node was killed, the drill beside it was stopped 7 s later, and the live node was started. A key from the outage got 422, and a principal that had been removed only on the drill was gone.
  Neither happened if the drill was stopped first, or still ran.
- **Cause:** a backup's drill and its real restore are the same commands, and leave the same marks.
- **Options, neither built:** sparing a cluster that began beside this one would miss a real restore whose old nodes were stopped late. Sparing one that took no change needs a new mark before each node's first change,
  and would miss an engine's orphan clean-up, which only reads the catalog.
- **Why the search stays:** without it loads name deleted files and keys apply twice. With it, work is only refused.
- **Test:** `KeysAfterATakeoverTest.norDoesADrillFromABackupThatEndedWhileItWasStopped`, which is expected to fail.
