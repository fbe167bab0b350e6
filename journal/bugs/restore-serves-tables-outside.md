# A restored cluster served tables outside its warehouse

- **Found by** a model, restoring in another region. Both buckets had been copied under new names. The restore exited with 0, and loads answered 200 with paths in the lost bucket.
- **Cause:** the search for a table that has come back calls a file missing only on storage's word, and never asks about a file outside the warehouse. So a table that lay wholly outside passed at once.
- **Fix:** a table fails that search if its location, or a list, manifest or live file of one of its refs, is outside. The restore names the tables whose location is, health has the finding
  `outside-warehouse`, and the status counts those.
- **Tests:** `TablesOutsideTest`, of whose five cases the three refusals failed before. The other two hold what must still be served.

| Option | Verdict |
| --- | --- |
| Fail the restore or the start | One lost bucket of several would keep all other tables down, and nobody could register the copies |
| Take every outside file for missing | It is one line, but changes registers and the collector too. And an accept would expire older snapshots whose files may well exist |
| Check only the table's location | It misses a table whose data or metadata is in a second bucket that was lost |
| Refuse outside data files in every table | A register admits them today. Each such table would need an accept in the middle of a recovery, and again after a takeover |
| Count for the status on demand | The status must answer without a majority and at once, and this takes a pass over all tables. It shows the count of the last pass for health instead |

**Left.** The restore and the status go by a table's location, since they read no storage. The ledger does not record the old warehouses, so a registered table whose data files alone were in a lost bucket is still served.
Views are served, since a load has all of a view. Nothing maps one bucket to another.
