# What an appender can harm

The grant `append` promises that its holder removes no rows. [An outside check](outside-check-of-the-platform.md) left two ways in which it could.
The options were weighed by reading, and only the chosen ones were built.

## Overwriting a live file

S3's `PutObject` both creates and overwrites, so vended keys that write could destroy the table.

| Option | Verdict |
| --- | --- |
| A policy that requires `If-None-Match` | Stock clients do not send that header, so none could write |
| A directory for each appender | Writers take their paths from the table's metadata, which is the same for all. Its own live manifests, into which it may have merged everyone's files, would stay open too |
| Let the client choose keys or signatures | Whoever means harm chooses keys |
| **Keys that only read, and a signature for each write** | Chosen. The signer already added the header |

It costs an appender a request to a node for each request to storage, which was not timed here. PyIceberg needs `s3fs`, and Trino, which never asks for a signature, can only read.
`credentials.appenders-keys-write` brings the keys back, for those who use the grant against mistakes and not against malice.

A signature is the nodes' own, so a namespace's role does not limit it. That is why other grants get none while keys are vended.

## Claiming a checkpoint

A sink looks for its last checkpoint in the snapshots' summaries, and skips all up to it. Every reader sees the stream's id there.

| Option | Verdict |
| --- | --- |
| Refuse every checkpoint from an appender | Streams are what the grant is for |
| Ask who committed the stream's last snapshot | That row goes some time after the snapshot expires, and the catalog's record of a Spark epoch does not |
| **Keep the committer's name in the stream's row** | Chosen. It costs a look-up and a few bytes |

Flink takes a summary without an operator for one of any operator of that job, so such streams count as one. A stream whose committer is unknown, as after a register or an upgrade,
is nobody's until it has committed once with `write`.

## What is left

An appender can claim a stream that has yet to commit to the table, if it knows the id. It can add a file that readers fail on.
