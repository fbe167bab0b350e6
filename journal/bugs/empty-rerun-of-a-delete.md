# The empty rerun of a numbered delete got "cannot tell"

- **Found by** the full test run. It came with 1a09069b, and no release had it.
- **Showed:** a transaction with nothing left to do threw `CannotTellException` under the number of its landed delete.
- **Cause:** the client asks about its run by an append whose one entry has no path. The rule that an append is no rerun of a delete counted that entry as a file.
- **Fix:** an entry without a path changes no file.
- **Test:** `IdleChangesTest.anEmptyTransactionIsDoneIfSomeBranchHasItsRun`, which failed.
