# Another change under a landed number is told "done"

- **Found by** models, before 60f72f1d.
- **Showed:** an overwrite of another file under a landed number got 200, and was not applied. So does the rerun of a run that an earlier release picked in part, if the other parts left no record.
- **Cause:** a rerun may have other files, so the catalog compares only shapes, and a stock client states no steps. See [the earlier fix](KL9-another-change-of-the-same-kind.md).
- **Open,** rank 2.
- **Suggested fix, untried:** answer 422 to a repeat that removes files and states no steps, and to a pick with an earlier release's record. No fix is known for equal shapes, since an honest rerun sends the same.
- **Test:** `MisjudgedRerunsTest.anotherOverwriteUnderALandedNumberIsRefused`. The partial pick has no test.
