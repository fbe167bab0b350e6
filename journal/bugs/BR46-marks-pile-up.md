# Marks piled up in a bucket with versioning, and a takeover listed them all

- **Found by** a model that read the stores' documentation.
- **Showed:** on MinIO with versioning, 7,172 commits of a sole voter left 7,161 old versions and 7,161 delete markers under `pledges/`. A takeover's listing had to pass them all.
- **Cause:** a plain deletion only adds a delete marker. `TakeoverFence` listed all of `_waybill/marks/` to find the other clusters.
- **Fix:** the S3 client remembers the version of each short-lived mark, and deletes that version once the mark is overwritten or deleted (`OwnVersions`).
  A takeover lists the 256 beginnings of a cluster's id (`MarkListing`). The same run, now of 7,429 commits, left one old version and one delete marker in all, both under `clocks/`.
- **Rejected:** a register of clusters, which earlier releases would be missing from. A listing by folder, which Iceberg's FileIO lacks.
- **Tests:** `VersionedBucketTest.aTakeoverListsNoFolderInWhichMarksAreDeleted`, which failed first, and `OwnVersionsTest`, which was written with its fix.
- **Cost:** a takeover makes 256 listings where it made one. With versioning, each overwritten mark costs a deletion. Neither was timed, nor run against Amazon S3.
- **Limit:** without `s3:DeleteObjectVersion`, under Object Lock or with another FileIO, versions pile up until a lifecycle rule removes them. No start, commit or takeover passes them.
