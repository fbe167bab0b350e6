# An undrop brought back a table that lived on elsewhere

- **Found by** a model, when `UndropTest.noTableGivesWayToOneThatHasLeft` failed. Another model showed it on real processes, and found the second case. No release has it.
- **Showed:** a table was unregistered, or dropped and registered under another name. A later table of the old name was purged by its engine. An undrop of that name got 204, and a stale twin of the first table took commits.
- **Cause:** [the fall-back to a whole table](undrop-behind-a-purged-table.md) looked only at the drops of that one name.
- **Fix:** it passes over a table that has departed, or is not the last of its UUID to go (`Undoable.hasMovedOn`). The name's last drop can still be undone after an unregister, since that is the table which the caller means.
- **Test:** that one, and `noTableGivesWayToOneThatWentOnUnderAnotherName`.
