# Counting a node's work by kind of request

## The problem

A timing on a shared machine hides any change under 5%, and the profile of a commit is flat. The counts that showed why, such as 138 reads of the ledger for a commit, came from a patched build,
so nothing would show them falling or rising again.

## The decision

A request's thread carries its account in a scoped value, and each task that the catalog starts inherits it. The ledger and the FileIO tell a watcher of each call, on the caller's thread.
`waybill bench` reads the counters before and after its timed part.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are reads counted? | In a wrapper of `Ledger`, which is all that the catalog sees | In the store, which would mix them with the applier's own reads of conditions |
| Where are storage requests counted? | In `WholeFileIO`, on the thread that asks | In the S3 client, which sees retries and hedges but runs on event loops, where the request is unknown. The blob service's counts have those |
| Writes to the store | The edits and the key of each proposed command | Counting as they apply: the log does not say which kind of request made a command. A stale command is so counted though it writes nothing, and a block of events counts as its values |
| Allocation | For the node as a whole. By kind it is counted in one process, on platform threads, by `CommitCostTest` | By request: the JVM gives -1 for a virtual thread |

The counters' own cost was not timed. Each read pays for a look-up of the scoped value and one striped addition.
