# A keyless create is told 409 of its own success, and two MERGEs insert one key

- **Found by** models, before 60f72f1d.
- **Showed:** a resent create or drop without a key gets 409 or 404. Two insert-only MERGEs of one key both land.
- **Cause:** the REST spec requires a second create or drop to fail, and [the bytes are equal](KW16-resent-create-or-drop.md). Spark sends such a MERGE as a plain append, and retries a 409 without validating.
- **Open,** rank 3.
- **No fix is possible** in a catalog. It answers by the request and its own state, and in each case both are the same for work that needs the opposite answer: a second create or drop, and a second INSERT.
  Refusing the later append would not help either, since Spark sends its files again on the new head.
- **Test:** `MisleadingAnswersTest`. The MERGEs have no test: their requests are those of two INSERTs, which must both land.
