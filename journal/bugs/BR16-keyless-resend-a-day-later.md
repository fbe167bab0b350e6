# A keyless request that is resent a day later is taken for a new one

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, a keyless append that was resent after 30 hours brought back its deleted rows. A keyless commit that had got 409 landed.
- **Cause:** a key derived from a snapshot's time, and the note of a file, each last a day.
- **Open,** rank 2.
- **Suggested fix, untried:** answer 422 to a keyless commit whose snapshot is over a day old, and 400 to an append with no key, snapshot id or run. Tools that back-date snapshots would need a key.
- **Test:** `MisjudgedRerunsTest`: `aKeylessCommitThatGot409NeverLands` and `aKeylessAppendThatIsResentADayLaterBringsNoDeletedRowsBack`.
