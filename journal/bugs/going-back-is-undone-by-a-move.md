# A move brought back the history that going back had given up

- **Found by** a tester, a model, on real processes.
- **Showed:** an admin went back to an earlier file with `overwrite` and `accept-loss`. The table took two appends and was dropped without a purge. The file with the highest number in its folder, which is the one that Trino registers, had the eight given-up appends and lacked the two.
- **Cause:** the register numbered on from the earlier file, under a new id, and a drop's last file outnumbers only the files with the table's present id.
- **Fix:** a register that accepts a loss over a live table of the same UUID numbers on from that table's commits here, and writes its own file at once (`MetadataFiles.highestNumberWritten`).
- **Rejected:** having a last file outnumber every file in the folder. A stale copy would then outnumber its original, and nothing in the folder says whether that has been given up or lives on in another catalog.
- **Cost:** such a register writes one metadata file, and its reply names that file.
- **Left at first:** going back by a drop and a register, and a source that went back before its move. By reading, commits that land during the register, or that failed just before it, can also have higher numbers.
- **Test:** `LastFileTest`.
- **Also seen:** the script for a source that went back still failed, and so did its control. The file that a Waybill source writes as it unregisters had the same number as the first commit here.

## The second fix

- A register that accepts a loss now also numbers on from the table that was *dropped* under its name.
- A registered table records its `Arrival`. Its last file outnumbers another catalog's highest file if that has its UUID and a `last-updated-ms` no later than the arrival. The table must have come by a cut-over or have moved main since, and have no twin here.
  A Waybill source's last file is written after the cut-over, but keeps the time of its last change, so the rule covers it.

| Option | Verdict |
| --- | --- |
| Outnumber every file but a live twin's | A stale copy that was only read would hide an original in another catalog |
| Go by the time at which storage got each file | It needs no read, but the source's last file can come after the first commit here |
| The last to change wins | A table that has moved elsewhere would win back by a compaction or a property that is set before its drop |
| Only files from before the arrival | Taken. Nothing that has changed since then is ever outnumbered |

- **Cost:** one row for each register, and a drop or unregister reads the start of another catalog's highest file. A copy from an old file that is written to and dropped now outnumbers an original that has been idle since the register.
- **Left:** a table that came by a plain import and has only been read looks just like a stale copy. By reading, a source's expiry between the cut-over and its last step still makes a file that counts as later.
- **Tests:** `LastFileTest`, and `MirrorsTest.norDoTheyKeepTheHighestNumberOnceTheTableLeaves`. The expected failure for the source's last file had failed in its set-up, with a file of the wrong partition spec, and so had shown nothing.

## A copy that was only compacted

- **Found by** a tester, a model, in that fix. Upkeep compacted a stale copy, which moved main. Its drop then outnumbered the live original, whose highest file lacked five commits.
- **Fix:** the row holds main's snapshot at the arrival, and compactions since then do not count.
- **Open:** if the first of several has expired, the table counts as written to, which a second tester showed with real upkeep. A mark that the first change of rows leaves would close it, at a read for each commit to a registered table. `norIfItsFirstCompactionHasExpired` is the expected failure.
- **Test:** `LastFileTest.norIfItWasOnlyCompacted` failed before.
