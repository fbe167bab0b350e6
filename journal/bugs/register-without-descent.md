# A register passed when in doubt, and refused a mirror when there was none

**Found by** models: two expected failures in `LossyRegisterTest`, and a script on real processes for the mirror.

**How it showed.**

- A fork whose metadata log had moved on took its table's place, and a renamed column was lost. So did a file that lacked a change of paths made in its own millisecond.
- A table was mirrored by a register with `overwrite` after each change in its source. If the catalog mended the file, four registers got 200, 400, 400 and 400, though nobody had committed.

**Cause.** Both come from asking "does anything show that the file lacks the table's last version?". Silence passed, and the last version might be the catalog's own.

**Fix.** `Descent` asks whether the file shows the last commit. A register records its source file, and while no commit has followed, showing that file is enough.
A table with no commit made here at all is a mirror, and takes a later file whose log says nothing. `last-updated-ms` rises at every change but a plain addition of snapshots.

| Whether a commit has followed | Verdict |
| --- | --- |
| Each commit deletes the source's row | A write or a read more in every append, and a 0.5.0 node would not do it |
| The version or `last-updated-ms` is as registered | The catalog's own expiry, or a file for a window, would end the mirror. That is the bug again |
| **The refs, definition and count of snapshots ever added are as registered** | Chosen. It costs commits nothing. Statistics and expiries made here do not count, and they never did for a file with equal content |

**Wrong guesses.**

- "No commit since the register" seemed enough to be lenient. But unregister, register, and then a long fork would lose the commits made before. So the row also says whether any table with the UUID had commits here, and hands that on. `accept-loss=true` clears it.
- A gap's mark in the file's log counted as showing any change in that gap. A fork in a copy has gaps too, so only the table's own marks count now. They are what lets a file that a restore lost be registered.
- Raising the time only at a change of paths was the plan. But a fork from a version with the last commit's millisecond logs that time, and passes for a descendant. Raising it at all such changes is also less code.

**Not built.** A file that has the last commit's snapshot descends from that commit, which would let most tables return after a long stay. It needs to know that the last commit was nothing else, and wins back only a rare refusal.

**Views** had the same hole for a return to an earlier version. A drop now keeps the last entry of the version log, and the file must have it. A view's properties are not compared.

**Cost.** One row of about 200 bytes for each registered table. A table that returns after 100 commits elsewhere needs `accept-loss=true`, as does a view after ten versions.
A mirror's branch that the catalog expires for its age counts as a commit.

**Tests.** `MirroredTablesTest`, and in `LossyRegisterTest` the two former expected failures and `norOneThatLacksItsReturnToAnEarlierVersion`.
The test of the millisecond used to edit the file's time, which is exactly what a moved table's file looks like. It now stops the clock instead.
