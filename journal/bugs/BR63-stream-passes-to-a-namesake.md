# BR63: a stream passes to a later principal of the same name

**Found by** a model, testing grants and storage credentials at 60f72f1d.

**How it showed.** `etl` committed a Flink checkpoint and was removed. A new `etl` with `append` moved that checkpoint to 1000. Under another name it got 403.

**Cause.** `SinkCheckpoint` keeps its owner's name. Keys, writer names and a creator's rights go by the principal's id.

**Fix.** The row also keeps the id, at its end, where earlier releases ignore it. `StreamOwner` compares that.
Where an earlier release made the stream's last commit, the name still counts. Otherwise an upgrade would stop every sink that runs under `append`.

**Test.** `StolenStreamsTest.aStreamDoesNotPassToALaterPrincipalOfTheSameName`.

**Cost.** The id's length in one row for each stream.
