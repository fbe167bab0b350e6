# A data directory that the node may not enter stopped commits and all deletion

- **Found by** the tester `v2-storage`, a model. It came with [the fix for links](BR32-slashes-and-links.md), and was never released.
- **Showed:** in a directory warehouse with `check-data-files=false`, every commit of a file in such a directory got 503. After an upgrade, the table's survey also held up every other table's deletions.
- **Cause:** `Links.realPathOf` threw at any error but a missing file, and had begun to be asked about data files.
- **Fix:** it follows links up to the closed directory, and takes the rest of the name as it stands. The node cannot delete there either.
  A name that leads to no file, as through a loop of links, stands for itself.
- **Other option:** take every name that fails for itself. A passing disk error would then hide a link from the collector, so such errors still fail the work.
- **Test:** `LinksTest.aNameInAClosedDirectoryIsResolvedUpToThat`, `anUncheckedNameMayLeadNowhere` and `aFailingDiskHidesNoLink`.
- **Left:** a link inside a closed directory stays unseen, as in 60f72f1d. The node has no way to read it.
