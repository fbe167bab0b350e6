# BR63: a stream passes to a later principal of the same name

**Open,** rank 2.

**Found by** a model, testing grants and storage credentials at 60f72f1d.

**How it showed.** `etl` committed a Flink checkpoint and was removed. A new `etl` with `append` moved that checkpoint to 1000. Under another name it got 403.

**Cause.** `SinkCheckpoint` keeps its owner's name. Keys, writer names and a creator's rights go by the principal's id.

**Suggested fix, not tried.** Keep the id.

**Test.** `StolenStreamsTest.aStreamDoesNotPassToALaterPrincipalOfTheSameName`.
