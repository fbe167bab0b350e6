# A table whose census did not fit in memory took no files

- **Found by** the tester `t4-core`, a model. It was new with [the census](G8-live-files-of-any-age.md). The fixer is a model too.
- **Showed:** 413 for each commit that added files, from a day after the table's creation.
- **Cause:** a census held a whole manifest's hashes at once, and up to 750,000 files' whatever `limits.working` was.
- **Fix:** it holds as many as fit in three eighths of `limits.working`, and stores a larger manifest's in parts as it reads.
- **Test:** `OldFilesTest.aNodeThatCouldNotHoldItsTablesCensusTakesAnAppend`.
- **Cost:** a manifest of over 250,000 files is read twice. Below 64 MB of working memory that number is lower, and a census has more parts, each of which costs a look-up for each added file.
