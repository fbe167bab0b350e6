# BR62: an appender can claim a stream that has yet to commit

**Partly fixed.** What is left has rank 2.

**Found by** a model, testing grants and storage credentials at 60f72f1d.

**How it showed.** A principal with `append` committed under a stream's id before its job did. The job's first epoch was told that it had committed, and its rows were missing.
An appender can also add a file that no reader can open, or name a live delete file as data on another branch, so that an engine's expiry deletes it.

**Cause.** `AppendOnly.requireOwnStreams` gives a stream to the first principal that names it. The catalog takes an appender's word for what its files hold.

**Fix.** The origin of an appender's run records who made it (`StreamOwner`). Another principal that sends that Spark epoch gets 422, and is not told that it has landed.
Once the origin has lapsed, the stream's last committer stands in. A writer's runs were already kept by principal, and Flink's are known by their files.

The catalog reads the footer of each file that an appender adds (`NewFileTypes.requireRows`). It refuses one that shows no columns, has the column of position deletes,
or has the key `delete-type` that Iceberg's library writes. An equality delete without that key still passes for data.

**Test.** `StolenStreamsTest.anEpochThatAnotherPrincipalClaimedFirstIsNotToldThatItLanded` and `anAppenderCannotAddOneByteAsAParquetFile`, and `AppendersFilesTest`.

**Cost.** 16 bytes for each run of an appender, and a read of each of its files. One that the catalog cannot read, such as encrypted Parquet, needs `write`.
A query that moves to another principal gets 422 if it sends such an epoch again.

**What stays open.** A stock sink searches the snapshots' summaries itself, and skips the commit without a request. The claim is the very request with which
that job would have begun under `append`, so the catalog cannot refuse one and take the other. `aSinkThatLooksForItsLastEpochFindsNoOtherPrincipalsClaim` is expected to fail.
So is `anAppenderCannotAddAFileWhoseRowsAreDamaged`: only reading every row would show that. Nor is a file's stated format compared with its bytes.

| Option that was not built | Against it |
| --- | --- |
| A stream's first commit needs `write` | A Flink job gets a new id whenever it is submitted, so no sink could run under `append` |
| Hide the claim from other principals | Summaries are in the metadata file, which all readers share, and a stream could not be handed over |
| Keep Spark's runs by principal | A query that moves to another principal would double an epoch |
