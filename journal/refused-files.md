# A file that storage refuses

A request to storage is done, finds the file missing, is refused, or has an unknown outcome. `StorageReplies` has the rules for both S3 clients, and the catalog asks `StorageException.wasRefused`.
Only an unknown outcome ends a job. A refusal, by a policy or an archive, may last a minute or for good, so a job neither waits for the file nor gives it up.

| Job | What it keeps for the next try |
| --- | --- |
| A look, at a denied deletion | A row for that file alone. Its manifests go |
| A look, at a refused list or manifest of a due snapshot | That file, and the snapshot's row and list |
| A purge | The table's rows, and the lists and manifests from there on. Other data files go |
| The catalog's garbage | The file's row, with a later time |
| A survey | A note that the table is unreadable for now. Purges wait for it |

## Ways not taken

- **Treat a refused list as a damaged one.** A policy that was wrong for a minute would have left erased rows in storage for good.
- **End a look at the stage that had a denial.** It needs no new rows, but the due snapshots pile up until they fill a look, and then nothing goes.
- **Give up after some denials in a row.** One locked partition would hold up the rest. So a node that may delete nothing now asks for each due file every 30 minutes, within its budget of requests.

Iceberg's `deleteFiles` gives only a count, so after a failed bulk deletion each of its files is asked for alone. The built-in client also says whether every key was answered.
`S3FileIO` cannot, so with it the names of that request stay refused.
