# The file guard forgot live files after a day

- **Found by** the testers `leads` and `commit`, both models. The fixes of G1, G2 and G8 left it open.
- **Showed:** a day-old live file was added again; got a 409, 403 or 400, at which clients delete it; and went unguarded past the first 500,000 of a fast-forward.
- **Cause:** a file's note lasts a day. Four special cases searched manifests or wrote more notes, each up to a bound.
- **Fix:** one rule. A snapshot's live files are those of a `Census` of an ancestor, with the notes since. A commit that finds no census that is
  recent enough has one taken. Censuses are notes too, so nothing has to delete them, and a lost one is only taken again. Every removed file now gets a note.
  `OldFiles`, `LargeGains`, `LiveFiles`, the notes of gains and the unplaced files of a register are gone.
- **Considered:** a row for each file. It needs a collector that knows every branch and old snapshot, and still a backfill for old tables and registers.
  A file's time in storage proves nothing, since a rerun may write the same name again.
- **Tests:** `OldFilesTest`, `ForgottenGuardsTest.aLiveFileThatLandedOverADayAgo`, `FileGuardLimitsTest.aFastForwardOfOverHalfAMillionFilesGuardsThemAll`, and those in `CleanUpStatusTest` that
  begin `aFileThatLandedOverADayAgo`. `aTableThatIsTooLargeToSearchMayHaveAnyFile` asserted the old bound, and became `aLargeTableTellsItsOldFilesFromOthers`.
  The simulation's planted `FORGOTTEN_NOTES` now spares censuses, without which no commit lands to be caught.
- **Cost:** each table that changes has its manifests read once a day, and after a rollback or a register. The first commit after the upgrade, or after an idle day,
  waits for that, and gets 503 while storage fails on any of them. With a million files that took 1.5 s, in both of two runs. Throughput at the peak was not measured.
  Each census takes 8 bytes a live file on every node for a day. A commit reads two more notes, and one for
  each new file and 500,000 old ones. A day-old file that a static overwrite discards now gets 422 for a day, as a recent one did.
