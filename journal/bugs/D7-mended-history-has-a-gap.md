# Mending a history left a gap, and held tables up

- **Found by** the tester `t3-files`, a model. All four were new with [the fix that reads a table's history](D7-older-snapshots-name-deleted-files.md).
  Two fixers, both models, wrote and checked this one. The figures are from three nodes on one busy machine.

| Showed | Cause | Fix | Test in `BrokenSnapshotsTest` |
| --- | --- | --- | --- |
| After an undrop or a register, Iceberg 1.9.2's expiry deleted live files | A broken snapshot went and its parent stayed. That library takes what lies behind a gap for rolled back | A snapshot whose parent stays is kept | `noGapIsLeftInTheHistory` |
| Both got 503 while storage refused one old list | Any failure ended the request | It ends only the walk, and a register leaves the rest to the background | `aListThatStorageRefusesKeepsNoTableFromComingBack` |
| A register got 429 for 64 lists of 30,000 manifests | The short lists before them set how many were read at once | Lists that do not fit together are read in turn | `listsThatDoNotFitTogetherAreReadInTurn` |
| Both took 20 s for 3,000 snapshots, with storage at 25 ms | Two requests for each snapshot | An undrop stops at the first whole snapshot, and so does a register of over 1,000. Both now take 7 s, nearly all for the live files | `theListsOfALongHistoryOfAppendsAreNotRead` |

- **What failed:** the shorter walk no longer reached the current snapshot, so a restored table that had lost it had its history expired. It is now looked for by itself
  (`aTableThatHasLostItsCurrentSnapshotKeepsItsHistoryForWhenItsFilesComeBack`).
- **Cost:** a broken snapshot stays if its parent does, or if storage failed before the walk reached it.
  Expiring its whole ancestors too would throw away history that can be read. Deletions wait while the background reads what a register left, and for as long as storage refuses that.
- **Tests changed:** `anOldestSnapshotThatLacksItsListOrAManifestGoesAlone` asserted the gap. Its broken snapshot is now the oldest.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
