# BR62: an appender can claim a stream that has yet to commit

**Open,** rank 2.

**Found by** a model, testing grants and storage credentials at 60f72f1d.

**How it showed.** A principal with `append` committed under a stream's id before its job did. The job's first epoch was told that it had committed, and its rows were missing.
An appender can also add a file that no reader can open, or name a live delete file as data on another branch, so that an engine's expiry deletes it.

**Cause.** `AppendOnly.requireOwnStreams` gives a stream to the first principal that names it. The catalog takes an appender's word for what its files hold.

**Suggested fix, not tried.** Refuse an epoch, rather than call it done, if only another principal with `append` has claimed it. Read the footer of each file that an appender adds.

**Test.** `StolenStreamsTest.anEpochThatAnotherPrincipalClaimedFirstIsNotToldThatItLanded` and `anAppenderCannotAddOneByteAsAParquetFile`. The delete file has none.
