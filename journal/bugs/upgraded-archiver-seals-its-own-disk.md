# An upgraded node without the archive's volume archives onto its own disk

- **Found by** the tester `v2-again`, a model, at e9ff15db. It is what [the fix for followers](archive-seal-names-the-wrong-volume.md) left.
- **Steps:** run one 60f72f1d node with a directory as `archive.location`. Upgrade it while that directory is an empty mount point, and drop a table. Mount the volume, restart the node, and drop another.
- **Showed:** the first drop was confirmed, though it was archived only below the mount point. With the volume back, nothing was archived and the drop got 503. The log named the missing file. With the volume mounted throughout, both drops succeeded.
- **Cause:** `Claims.renew` registers the cluster in any directory without claims. `WarehouseSeals` then sees the cluster's archive there, and seals it.
- **Fix:** the row of each claim names the archive's location. Where its history has archived, a node uses no directory that has neither an archive nor `_waybill/mounted`, and no longer creates that file there (`ArchiveSite`).
  The rows travel in backups, so a restore is covered too.
- **Rejected:** going by the warehouse's receipts, which name no location. Each planned move would then have stopped the archive.
- **Cost:** a new volume at the old path needs that file from the operator. The claims of 60f72f1d name no location, so a move at the very upgrade or restore from that release needs it too.
  A directory that no history has used must still be mounted at its first use, since nothing can tell.
- **Test:** `ArchiveSealsTest.anUpgradedArchiverThatLacksTheVolumeDoesNotSealItsOwnDisk`, and `FirstStartsTest` on a real node.
