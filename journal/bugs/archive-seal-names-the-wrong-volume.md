# The archive's seal named the wrong volume

- **Found by** the tester `v2-return`, a model, on real processes. Both cases came with [the archive's seal](unmounted-archive.md), and were never released.
- **Showed:** nothing was archived, and drops got 503, until the operator created `volume-ID`. In one case a backup had been restored beside a new, empty archive directory.
  In the other, the first node to be upgraded had started without the volume.
- **Cause:** a restored cluster inherited the old one's seal. And whichever node came first sealed whatever it saw, even an empty mount point.
- **Fix:** each cluster has its own seal for the archive, and a node makes it only where it sees that cluster's archive. Moving a seal to any directory that has the archive was rejected,
  since a node that once archived onto its own disk has it too.
- **Test:** `ArchiveSealsTest`.
- **Cost:** the seal comes just after the first write to the archive. If the node that makes that write lacks the volume, it still seals its own disk: an empty mount point and a new archive look alike.
  So the volume must be mounted at the first use of a location. [Upgrades and restores](upgraded-archiver-seals-its-own-disk.md) were mended later. A node that has used the old volume still asks for `_waybill/mounted`, which the runbook now says.
