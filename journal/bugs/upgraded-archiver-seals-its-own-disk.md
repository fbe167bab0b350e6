# An upgraded node without the archive's volume archives onto its own disk

- **Found by** the tester `v2-again`, a model, at e9ff15db. It is open, and is what [the fix for followers](archive-seal-names-the-wrong-volume.md) left.
- **Steps:** run one 60f72f1d node with a directory as `archive.location`. Upgrade it while that directory is an empty mount point, and drop a table. Mount the volume, restart the node, and drop another.
- **Showed:** the first drop was confirmed, though it was archived only below the mount point. With the volume back, nothing was archived and the drop got 503. The log named the missing file. With the volume mounted throughout, both drops succeeded.
- **Cause:** `Claims.renew` registers the cluster in any directory without claims. `WarehouseSeals` then sees the cluster's archive there, and seals it.
- **Suggested fix:** refuse to register in a directory if the receipts in the warehouse show that this cluster has archived before, until the operator creates `_waybill/mounted`. A planned change of location would need that step too. It was not built.
- **Test:** `ArchiveSealsTest.anUpgradedArchiverThatLacksTheVolumeDoesNotSealItsOwnDisk` is expected to fail. It stands in for the archiver, so that fix must give it receipts.
