# Another change under a landed number is told "done"

- **Found by** models, before 60f72f1d.
- **Showed:** an overwrite of another file under a landed number got 200, and was not applied. So does the rerun of a run that an earlier release picked in part, if the other parts left no record.
- **Cause:** a rerun may have other files, so the catalog compares only shapes, and a stock client states no steps. See [the earlier fix](KL9-another-change-of-the-same-kind.md).
- **Fix:** a repeat that states no steps is done only if it removes no files, the files that the first run removed, or, while adding others, the files that the first run added. Any other removal, and any new delete file, gets "cannot tell".
  So does the rerun of a run whose retained pick [has no hash of its files](BR12-claimed-source-marks-a-run-done.md), as no earlier release's has.
- **Rejected:** 422 for every repeat that removes files. It would fail the plain rerun of a stock PyIceberg overwrite.
- **Cost:** a stock rerun gets 422 if it is a merge-on-read change, or an overwrite whose rows others have since touched or which an earlier release recorded.
- **Test:** `MisjudgedRerunsTest`: `anotherOverwriteUnderALandedNumberIsRefused` and `theRerunOfAnOverwriteIsDoneIfItReplacesTheFirstRunsFiles`.
- **No fix exists for equal shapes:** a second append under a landed number is the request that an honest rerun sends, which must be told "done".
- **Left, with no test:** a partial pick by release 6335daf whose other parts left no record, once the pick has expired. It then looks like any of that release's runs.
