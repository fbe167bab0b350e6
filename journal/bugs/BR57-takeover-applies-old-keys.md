# After `--halt-running`, the old cluster's keys were applied as new

- **Found by** the tester of the operator's tools, a model.
- **Showed:** a key that had got 409 from the old cluster got 200 from the new one, and a key that had landed got another snapshot's id.
- **Cause:** the bound on lost keys was fixed at the new log's first entry, though the old cluster ran on.
- **Fix:** a takeover raises the bound before it halts the others, and reads the early keys again (`LostKeys`). So does a cluster that is back after an undone takeover. See [the design](../clusters-in-turn.md).
- **Test:** `KeysAfterATakeoverTest`, `LostKeysTest`, `UndoneTakeoverTest`, `RandomSuccessionsTest`.
- **Cost:** with `--halt-running`, new changes get 422 for 5 s, and so does any older key that is still unsent. A takeover by the runbook refuses none. Every keyed command has one more condition, on one row. Its cost in speed was not measured.
- **Left:** before the takeover, two clusters that run at once can each decide the same key.
