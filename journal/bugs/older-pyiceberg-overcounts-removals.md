# Older PyIceberg's partial deletes get 409 at every try

- **Found by** the tester of [BR11's fix](BR11-announced-removals.md), a model. That fix brought it.
- **Showed:** with no rival, a delete, an overwrite and an upsert of one row in a table of two files each got 409. The client was a stand-in: PyIceberg 0.11.1, made to send the old count.
- **Cause:** until April 2025 PyIceberg gave each overwrite its parent's `total-data-files` as `deleted-data-files`. The catalog takes that for a stale plan.
- **Not chosen:** passing a count that equals the parent's total. Two threads that delete in a small table send just that, so rows would double again. The right answer wins over the quirk.
- **Nor chosen:** exempting those releases by their `User-Agent`, which would open BR11 for them again.
- **Why no fix is safe:** in the source of 0.9.0, `_truncate_table_summary` overwrites the planned counts of removed files, rows and bytes with the parent's totals. So a stale plan no longer says what it meant to remove, and looks like a sound overwrite that removes less.
  Release 0.9.1 no longer calls it for an overwrite.
- **Fixed in 0.6.0,** after all by `User-Agent`. Refusing every partial delete of those releases was a high price for a bug that needs threads which share a table object. And the choice was not all or nothing:
  their overwrite still shows that it means to remove a file, so it must remove one. That stops BR11's own case, in which the rival had taken the only file.
- **Left:** a plan for several files, of which a rival thread has replaced some. It is listed, with an expected failure.
- **Test:** `ClaimedRemovalsTest.anOverwriteThatCountsAllOfItsParentsFilesAsRemovedLandsFromAnOlderRelease`, with requests that model those releases. None of them was run.
