# A table came back with older snapshots whose files were gone

- **Found by** the fixer `deletion`, a model, as a limit of [its own fix](O2-restored-table-lacks-its-files.md).
- **Showed:** after a register, an undrop or a restore, loads named lists and manifests that an expiry had deleted. A restored table was also served
  if its current snapshot had its list and lacked one of the catalog's manifests, which is what the catalog's expiry leaves of a writer's snapshot.
- **Cause:** only the refs' files were looked for, since a refusal would lock a sound head out for the sake of its history.
- **Fix:** such snapshots are expired (`BrokenSnapshots`): by the register or the undrop, and in a restored cluster after its takeover. Their runs
  stay known to the guards. A restored table's first load looks for its manifests too.
- **Test:** `BrokenSnapshotsTest`, `FilesOfABackupTest.noLoadNamesTheMissingListOfAnOlderSnapshot`.
- **Cost:** a request to storage for each list and manifest. A register that drops snapshots writes a new metadata file.
- **Later:** [only those whose parents go too](D7-mended-history-has-a-gap.md).
- **Left:**
  - Until the takeover the operator may be bringing files back, so nothing is removed before it. A restored tag or branch stays whatever it lacks.
  - The chain back to a sink's last commit stays, since the sink would otherwise make that commit again.
  - Older snapshots' data files are not looked for. Every rewritten manifest repeats them, so it would take millions of requests.
    An expiry that ran to its end has deleted the list too. Past 256 MiB of history only lists are looked for.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
