# A load generator that shares its cores with the system

A real stock commit costs up to 10 ms of client CPU, and the peak has 1,600 a second beside 4,000 loads. On one machine
the generator's own cost decides the result.

## The stand-in

| Version | Generator CPU in 28 s at a tenth of the peak (busy machine) | Full peak on 32 vCPUs |
| --- | --- | --- |
| Iceberg's library over a light HTTP and S3 client, with trimmed metadata | 76 s | about 1,400 commits/s, on a host with 21% steal |
| Plain appends by hand, old snapshots cut out by text search, a larger starting heap | 52 s | 2,500 commits/s |

We first kept the library for everything, since its files are then right by construction, and guessed 1.5 ms a commit.
The profile showed a fifth of the time in Avro, nearly all of it parsing and printing schemas, and nearly as much in
tokenizing snapshots only to skip them. So appends now copy a manifest header that Iceberg wrote once, and everything
else still goes through the library. `StandInTest` holds the two clients to the same requests and files.

It is not enough: at the peak the generator still takes 11 cores and the cluster 17. What remains is spread thin: thread
hand-overs around each request, our own client's load of a table before nearly every append (400 workers meet 30,000
tables), and inflating hot tables' replies. A stock commit to a hot table moves 445 KB of gzip in its four replies. Not
tried: inflating only the last segments of a reply, and sharing one connection pool between native workers.

## Cold JVMs

The first full run reached 9 commits/s in its first five seconds and never recovered. Five JVMs met the peak in the
interpreter, 100,000 operations piled up, and a worker process ran out of sockets. Three changes followed: a closed-loop
rehearsal on other tables before the clock starts; a bound on operations under way, from the limit on open files; and no
new start while 64 operations wait for a core. An operation held back is still timed from when it was due, and the report
says how late starts were.

## The check

Snapshots expire and files are rewritten, so history cannot show what landed. Each file is named after its operation
instead, and must be live once unless a change that is itself in evidence removed it. Against Iceberg's reference server
the check found 24 partial transactions in its first 20 s run, and in Nessie one change applied twice. It has found
nothing in Waybill; `TableCheckTest` and `BenchTest` plant faults to show that it can.

## Aged keys

A record names its table by a random id, which is unknown until the table exists. We tried creating the tables, stopping
the cluster, loading keys and starting again. But keys loaded then are in no log entry and no checkpoint, so a wiped node
would come back without them. They are now loaded before the first start, which begins the log behind a checkpoint, and a
stock client's old commit is a transaction, whose replay shows no table. 140 million keys load in 9 s. Only 2 million of
them, evenly spread, have the fingerprint of a request that a worker can resend; the others' are random and as large.

## Measuring capacity

An open loop past capacity builds a backlog, and the backlog makes conflicts, which would charge a catalog without rebase
twice. So peers are compared in a closed loop. We expected 128 operations under way to saturate every catalog, but half
the cores stayed idle while Waybill's commits waited on three or four syncs in a row. At 384 it gained 15 to 20% and the
reference server lost 12%. We have no profile of what limits it there.

Nessie found two faults of ours: its AWS SDK took the blob service's ETags for MD5 digests, and it cannot register a
compressed metadata file.
