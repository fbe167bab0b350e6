# A writer could learn whether a foreign file exists

- **Found by** a model, reading the code.
- **Showed:** naming another table's file got 400 if it was missing, and 403 if not.
- **Cause:** files were looked for before the territory was checked.
- **Fix:** an append's own paths are checked first, and a missing foreign file gets the same 403 as one that exists.
- **Test:** `ConfinedWritersTest`.
- **Wrong at first:** a commit that named the file in a manifest and had a second fault got 403 if the file was missing, and the other fault's status if not.
  A failed look for files now refuses a commit only once its manifests' paths have been checked (`aCommitWithAnotherFaultDoesNotShowWhetherAForeignFileExists`,
  `anAppendOfAFaultyManifestDoesNotShowWhetherAForeignFileExists`).
- **Left:** the catalog still looks for the file, so the time of an answer may differ. That was not measured.
