# DuckDB before 2.0 deletes a landed commit's files

- **Found by** models, before 60f72f1d, in its source.
- **Showed:** only with a stand-in, as [the first entry](duckdb-cleans-up-after-a-lost-reply.md) describes.
- **Cause:** it cleans up after any error, with its own keys and without a request to the catalog.
- **Open,** rank 2.
- **Suggested fix, untried:** refuse those versions' commits by their `User-Agent`, which makes them read-only.
- **Test:** `test_a_table_survives_duckdbs_clean_up_after_a_lost_reply`.
