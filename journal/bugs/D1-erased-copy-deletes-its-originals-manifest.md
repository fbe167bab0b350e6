# A live table lost a manifest to a copy that had been dropped

- **Found by** the fixer `departures`, a model, by reading, and then shown on a real node.
- **Showed:** a copy under another UUID merged the original's manifest away, expired its history and was dropped. A backup's hold kept that deletion
  waiting until the copy had been erased. It then went ahead, and the original could no longer be read.
- **Cause:** only the copy's own rows in the index of directories said that the manifest might be shared.
- **Fix:** a registered table is neither purged nor erased while deletions that it listed are pending.
- **Test:** `DepartedTablesTest.anOriginalKeepsAManifestThatItsErasedCopyListedAsGarbage`.
- **Cost:** one scan of the pending deletions at each try to erase a registered table, or one from 0.1.0. Under a backup's hold its purge can come up to 49 hours later.
