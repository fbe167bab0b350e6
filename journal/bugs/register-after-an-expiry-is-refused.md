# A register within an hour of an engine's expiry could get 422

- **Found by** the simulation, at seed 31, once an unrelated change had shifted its runs.
- **Showed:** a table was unregistered and registered again, and got "An engine's expiry may be deleting" for a file that was live.
- **Cause:** `DoomedFiles` meant to exempt a register, and asked whether the table had no history. It runs after the draft has written its head, by when a register has all of its snapshots.
- **Fix:** it asks whether the draft creates the table.
- **Test:** `ReaddedFilesTest.aTableIsRegisteredAgainRightAfterAnExpiryThatLeftItsFileOnAnotherBranch` failed before.
