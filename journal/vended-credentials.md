# Vended credentials

Engines needed keys to the whole bucket, so a grant protected a table's metadata and none of its files. docs/operating/credentials.md says what was built.
Only the chosen design was built and measured. The other options below were weighed by reading.

## Where keys join a reply

| Option | Verdict |
| --- | --- |
| The table's owner renders them | One cache for a table instead of one on each node, but secrets would cross the Raft port and sit in the cache of reply chunks, and a staged create's reply is recorded in the ledger |
| Send only the refresh endpoint | Java would fetch lazily, but Trino and PyIceberg 0.11 need keys in the load |
| The receiving node inflates, edits and compresses | Its cost grows with history |
| A second gzip member | Not every reader accepts one |
| **The receiving node rewrites the last 11 bytes** | Chosen. The closing brace is stored plain and a CRC is linear, so `ExtendedObject` turns it into a comma and appends a cached segment. It works on a reply that is still being fetched from its owner |

Java answers a 304 from its cached table, keys included. So the ETag also says whose keys came with it, at what level, and until when they are fresh.
Any node can judge that without state, and a false tag earns only a 304.

## Who can widen a scope

- **Roles and KMS keys are settings of the node.** As namespace properties they would need guards against setting, removing, dropping and creating the
  namespace again, and against a value that was planted before the upgrade or through an old node. The price is a rolling restart for each change.
- **Nested tables.** The first idea was a Deny for the inner directory. But the outer table's writer may move its location to that very directory, or below it.
  So the outer table gets nothing, and the search for neighbours starts at the widest directory that it has had.
- **`Footprint.isShared` was too strict** for a table's own directories: after a drop and a register, the directory counts as shared for good.
- **Wildcards.** A writer may name a directory `*-ID` with another table's ID. Amazon's escape is `${*}`, and a store that does not know it still sees a star. Such a directory is refused.

## What a load costs

Three local nodes with the C1 compiler only, on a busy machine, with MinIO. 16 threads loaded 20 empty tables through all nodes, 12,000 times in each case. The cases alternated
for three rounds after one to warm up. CPU is that of all three nodes. The peak was not run.

| Load | CPU, µs | Bytes, gzipped |
| --- | --- | --- |
| Without keys | 1,145; 1,117; 1,095 | 766 |
| A writer's, with keys | 1,272; 1,297; 1,050 | 1,952 |
| A reader's, with keys | 1,414; 1,266; 1,240 | 1,671 |

So the aim that a load costs no more is missed, by about 13% in the medians. A reader's load then also asked for a read index on the receiving node, since only current
rules may say that it cannot write. Most of the added bytes are presumably MinIO's session token, which holds the policy.

By arithmetic, 30,000 tables in use by one principal on three nodes need 75 calls to STS a second. Without replacement in the background, over 1% of the
peak's loads would wait for one. After a restart of all nodes every first load does.

These figures are from the first cache, which left expiry and refresh to Caffeine's asynchronous cache. On two loaded cores `VendingTest` then failed or timed out in 12 of 20 runs,
at least once by giving out keys past half of their life. The likely cause is that such a cache dates an entry only after its caller has the value, so that a pause in between
counts for nothing. Now each use compares the keys' own time with the clock.

### Without a second read index

The same loads were timed again with both compilers, on 12 quiet cores, from `wrk` on 18 connections. The three cases alternated in rounds of 3 s each, five after three to warm up.
Each build ran once, so compare cases within a build. The last column is the median of the rounds' ratios.

| Build | Load | CPU, µs | Over a load without keys |
| --- | --- | --- | --- |
| Before | Without keys | 574; 392; 461; 454; 571 | |
| | A writer's | 557; 411; 488; 537; 567 | 5% |
| | A reader's | 561; 673; 653; 741; 697 | 42% |
| After | Without keys | 472; 487; 520; 473; 512 | |
| | A writer's | 505; 468; 532; 530; 588 | 7% |
| | A reader's | 533; 518; 546; 527; 530 | 6% |

The table's owner has just had a read index for the load, so it now sends the version of the rules along. If the receiving node's copy has that version, it is current.
The other option was to make every grant of `write` wait a second, as revocations do. That would slow a script that gives a thousand grants to 17 minutes.

About 30 µs remain, so the aim is still missed on an empty table. In a profile of 1,660 samples, joining the reply was 1.7%, the cache of keys 1.1%, the grants 0.8% and reading the
version 0.7%. The join has since lost a needless buffer, which was not timed.

## Clients

Iceberg's own provider renews through one address, so Waybill's Java client brings `VendedKeys`. Two runs failed because Iceberg overwrites
`client.refresh-credentials-endpoint` in a provider's properties, with null if it has none. The endpoint now travels under another name.

No key expires in under 15 minutes, so the tests put a proxy before STS that hands out one dead key. A client then works only if it renews.
That MinIO refuses a real key after its expiry has not been waited for.

Remote signing is a second `Mechanism` over the same `Permit`: see remote-signing.md.
