# Second names

Engines compare names as text, so the catalog must refuse a file that a table has under another name. It keeps no lasting record of a table's files, and only
the manifests of every retained snapshot can tell. The options below were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Ban `s3a://` | Breaks Spark's `add_files` |
| One spelling for each directory | Refuses `add_files` from a table's own `data/`, and any table whose location changed its scheme |
| Respell the commit | Position deletes name their data files as text, inside files that the catalog does not rewrite |
| Keep the spelling in the file guard's notes | They last a day, and cover no manifests or statistics |
| A lasting row for each unusual name | Grows without bound, and does not say which usual names a table has |
| Read the history at each doubtful commit | Exact, but a table with mixed writers would do so at every commit |
| Mark the areas that have had an unusual name, and keep those tables' names in a Bloom filter | Built. A hit is confirmed in the manifests, so a failed commit or an expired snapshot causes no refusal |

The filter holds names and is asked for a file's *other* names. Holding identities would make every retry of a lost commit a hit. Each refusal reads the whole history,
so a writer who keeps sending a second name keeps storage busy.

Tables of earlier releases have no marks. Reading every table's history at its first commit after an upgrade would close that gap, and would stall 30,000 tables at once.
A background survey that sets the marks is the fix left to try.

## The slash after the bucket

Amazon takes `bucket//key` for another key, and MinIO does not. Folding it in `canonical` would widen grants on Amazon, and would change the hashes that the collector has
stored. So `canonical` stays, for whatever opens or permits, and `identity` folds, for whatever spares or refuses.
