# A keyless create is told 409 of its own success, and two MERGEs insert one key

- **Found by** models, before 60f72f1d.
- **Showed:** a resent create or drop without a key gets 409 or 404. Two insert-only MERGEs of one key both land.
- **Cause:** the REST spec requires a second create or drop to fail, and [the bytes are equal](KW16-resent-create-or-drop.md). Spark sends such a MERGE as a plain append, and retries a 409 without validating.
- **Open,** rank 3.
- **Suggested fix, untried:** none is known for either.
- **Test:** `MisleadingAnswersTest`. The MERGEs have no test: their requests are those of two INSERTs, which must both land.
