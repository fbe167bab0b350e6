# DuckDB before 2.0 deletes a landed commit's files

- **Found by** models, before 60f72f1d, in its source.
- **Showed:** only with a stand-in, as [the first entry](duckdb-cleans-up-after-a-lost-reply.md) describes.
- **Cause:** it cleans up after any error, with its own keys and without a request to the catalog.
- **Open,** rank 2.
- **Narrowed:** [the chart now has a proxy that resends](BR15-lost-reply-fails-a-committed-statement.md), so a node's death loses no reply there. Vended keys of a managed table cannot delete.
- **Not chosen:** refusing those versions' commits by their `User-Agent`. That would make them read-only, and the nodes cannot see whether `REMOVE_FILES_ON_DELETE false` has made one safe.
- **Test:** `test_a_table_survives_duckdbs_clean_up_after_a_lost_reply`.
