# A second register refuses the rerun of a snapshot that was given up

**Open.** **Found by** a model that tested the fixes of registers and imports. [The fix of expired snapshots' guards](register-forgets-expired-guards.md) caused it, and stays, since that bug doubled rows.

**How it showed.** An earlier file was registered with `accept-loss=true`. The table took an append, and was unregistered and registered. The lost append then got 422 under its old snapshot id.

**Cause.** `Originals` bounds every table with the UUID by the newest file's last sequence number, which has passed that of the lost snapshot.

**Not tried.** Keeping an original's lower bound is right only if the file continues the copy and not that original, which the register does not find out.

**Test.** `RegisteredGuardsTest.aSnapshotThatWasGivenUpMayBeRerunAfterAnotherRegister`, which is expected to fail.
