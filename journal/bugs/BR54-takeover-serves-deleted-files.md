# After a takeover, or its undoing, loads named deleted files

- **Found by** the tester of the operator's tools, a model.
- **Showed:** a table loaded in a drill, the old cluster deleted its list and data file, and the drill took over. Its loads got 200. So did those of an old cluster whose successor had deleted files before its takeover was undone.
- **Cause:** a search counted until the next restore, and a cluster that was never restored searched nothing.
- **Fix:** a search counts for one epoch of the `Gap`. A new one begins at a takeover if another cluster has run, before a replaced cluster serves again, and when a drill sees a deletion mark that reaches its files. Departures, orphans and revocations had the same mistake, and go by the gap too. See [the design](../clusters-in-turn.md).
- **Test:** `FilesAfterATakeoverTest`, `RandomSuccessionsTest`, `OrphanFilesTest`, `RevocationsTest`.
- **Cost:** every table is searched again after such a takeover, and must be accepted again. Each node reads one more mark before it first serves, and then every 2 s. Until a takeover, the leader also reads the deletion marks that often. None of this was measured.
