# A node without its archive volume archives onto its own disk

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.**

1. Give three nodes a shared directory as `archive.location`.
2. Restart one with an empty directory there, and make it the leader.
3. Append for 20 s, and drop a table.
4. Delete the nodes' disks, and restore from the shared directory.

Until step 4 the archive's lag was 0, `cluster status` passed, and no log warned. The restore said that the archive had lost its end. With the `--to` that it named, 19 of 25 acknowledged appends were gone,
and the dropped table was back. With the volume mounted, nothing was lost.

**Cause.** `WarehouseSeals` guards only the warehouse, and `ArchiveLocation` opens its own FileIO. `Claims.renew` takes an empty listing for a new archive. The leader's `ARCHIVED` notices then release replies, and keep the others from shipping.

**Fix.** A directory archive is sealed as the warehouse is, on the node's disk and in the ledger. A node without the volume then ships nothing, so another stands in.

Putting the claim's name in each notice was not built. It would also catch a node that is given another `archive.location`, but nodes of 60f72f1d send no such name.

**Cost.** Two checks for a file around each request to a directory archive. A new volume at the old path needs the two files again.

**Test.** `MisplacedNodeTest.noDropIsConfirmedWhileTheArchiveIsNotMounted`.
