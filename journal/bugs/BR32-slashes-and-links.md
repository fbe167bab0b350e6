# The collector deleted a live file that was named with `//`, or through a link

- **Found by** the tester `deletion`, a model.
- **Showed:** on MinIO, one table borrowed a file as `s3://bucket//key` and another added its own again so. In a directory, a table borrowed a file through a
  symbolic link. The collector deleted all three.
- **Cause:** storage resolved the names, so the commits passed. The collector and the index of directories took them for other files.
- **Fix:** such a commit gets 422: from `SecondNames` for the slash, unless the table's own directory has it, and from `Links` for a link to another place in the
  warehouse. For tables that hold the slash already, the collector spares a file whose `FileNames.twin` is live, and a directory is shared if its twin is.
- **Test:** `TwinNamesTest` and `LinksTest`. Both failed without the fix.
- **Cost:** a local file's real path, and each local root's, is resolved at its commit. A table whose own location leads through such a link takes no new file until that is
  changed. The collector hashes each candidate's twin too. None of this was timed. No stored hash or key changed.
- **Left:** names through a link, or with three or more slashes after the bucket, that a table holds already or brings by a register. So are two links to one place outside the
  warehouse, links to manifests, and links under `check-data-files=false`.
- **Open,** rank 2: the collector deletes a file that is live under such a name. `TwinNamesTest.theCollectorSparesAFileThatIsLiveThroughALink` and `theCollectorSparesAFileThatIsLiveWithThreeSlashes`
  are expected to fail, and pass with the plain name. The fix left to try is to have the collector count each live name's identity and real path as live too.
