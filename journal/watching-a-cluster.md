# Metrics, the console and one address

## Counting from outside

The plan was an observer inside the catalog. It turned out that a request and its reply say nearly everything, so two
wrappers do the counting and the commit path knows nothing of it. The one at the entry sees what clients see, including
forwarding and elections. The one at the owner sees all of a writer's attempts on a table, which is what a wait through
conflicts needs. The price: a reply does not say whether it was rebased, so rebases are not counted.

Both wrappers together cost 0.8 to 1.0 µs of CPU a commit (one thread, 30,000 tables, 1,200 writers). Tables cannot be
Prometheus labels, so each node reduces every 5 seconds to its 20 busiest tables, which takes 20 ms for 20,000 commits.

The console asks one node, which asks the others. Having the browser ask each would need cross-origin access and a route
to every node. Percentiles cannot be added, so it shows the slowest node's, and says so.

The first table page loaded the table as an engine does. At 100,000 snapshots that is about 80 MB, and it made a
"read-only" page write a metadata file. It now asks for `changes?newest=100`.

Snapshot ids do not fit a JavaScript number, so the page keeps their source text. It builds elements from text nodes
only, and its content security policy demands trusted types.

## Alert rules

The first test of the rules was empty without showing it. With no `interval`, promtool 2.42 saw no samples after the
first minutes, so "a healthy cluster raises nothing" passed on no data. Its twin, in which all seven alerts must fire,
gave that away.

## HAProxy

| Choice | Instead of | Why |
| --- | --- | --- |
| Resend reads, keyed changes and commits that add a snapshot | Resending everything | A keyless drop or create would meet its own result as 404 or 409, and clients delete files on those. |
| Leave keyless requests keyless | Minting a key in the proxy | It would replace the key that the catalog derives, which also covers the client's own resends, and it would trust the proxy's clock. |
| Fall back to live nodes while none is ready | Readiness alone | In an election every node may be unready, yet each would hold the request and answer. |
| Let requests on a node that is marked down finish | `shutdown-sessions` | A planned stop turns unready first. The cost was 40 s for a request that reached a frozen node, [until silence was told from a 503](silent-nodes.md). |

The first version resent whatever carried a key. The CLI sends one with every change, and membership changes are not
decided under keys, so those paths are now excluded.

## What the runbook tests found

A node's first backup failed with a 500: RocksDB creates only the last level of a checkpoint's path.
