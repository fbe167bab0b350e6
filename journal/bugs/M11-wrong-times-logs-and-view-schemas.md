# Wrong times, logs and view schemas

- **Found by** the testers `commit`, `leads` and `state`, all models.

| Showed | Cause | Fix |
| --- | --- | --- |
| Snapshots dated before a parent from a fast clock | `Snapshots.timeOf` never looked at the parent | It followed a parent that was up to 5 minutes ahead, which hid later commits from DuckDB. [Now](../other-writers.md#times) the fast snapshot is dated by the catalog |
| A long log kept an expired snapshot's entry | It was searched only near the snapshot's own version | A much later move of main leaves a row that says how far to search |
| A commit that moved main twice logged one move | Only the last head was logged | Each move to an existing snapshot is |
| A view version had a rival's schema | A sent schema id was passed on as it was | `ViewUpdates` maps it to the id that the view gave the schema |

- **Tests:** `SnapshotLogTest`, `ViewsAndTextTest`.
