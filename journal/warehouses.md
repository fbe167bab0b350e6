# Warehouses

**Problem.** Teams and environments were prefixes of a name. All buckets shared one identity and region, a new bucket took a rolling restart, and only the cluster's admin could create
a principal. Polaris, Lakekeeper and Unity all have separate warehouses. Ours had to come with no data moving, and with no cost to the first warehouse's commits.

## Where to keep them apart

| Option | For | Against |
| --- | --- | --- |
| A hidden first level of every namespace, in one catalog | Routing, grants, inheritance and events would work as they are | Every body, reply and message must be translated. UUIDs, directories and keys are indexed across names. Each use of storage must ask whose table it serves. One slip anywhere crosses |
| **One catalog for each, over a view of the ledger** | A catalog cannot name another's row, key or file, so the code of tables and commits stays as it is | Every cache and bound inside a catalog is multiplied |
| A Raft group for each | Separate failures | [64 groups ran at a third of one's rate](one-log.md), and each has threads, databases and marks |

Only the second was built. The first was judged by reading.

- **A table's own rows have no prefix.** The store abbreviates keys to eight bytes, and stamps go by a table's id. A prefix of nine bytes would have made all of a warehouse's rows look alike to both. Ids are unique in the cluster already.
- **Keys are salted by SHA-256, not masked.** With a mask, a sender who knows two prefixes could occupy another warehouse's key.
- **The warehouse travels among a request's parameters.** So the messages between nodes are those of 0.5.0.
- **Owners go by the warehouse too.** A thousand tenants with a `db.events` each would otherwise share one node.
- **Grants stay in one set of rules,** keyed by holder, so that removing a principal is still one range. The catalog's code for left grants needs its warehouse's id, and asks the view for it as for a row, which every wrapper of rows passes on.

## One budget

Dividing the caches among open warehouses was rejected, since Guava's cannot be resized and a fair share wastes what idle ones leave. Each cache is now one for the node, and a later warehouse's keys are wrapped. The first's are not, so it allocates nothing more.

Memory that is held while storage is asked cannot be simply shared, or one dead bucket would keep it all. A later warehouse may hold an eighth (`Room`). Eight dead buckets can still fill it, until their requests time out.
Working memory, and the sixteen passes over manifests that inflate very far, have no such limit by warehouse.

Three nodes on a shared machine, with `waybill upkeep` running. CPU is over 60 s, and the heap is after a full collection:

| | Share of a core, by node | Heap | Threads |
| --- | --- | --- | --- |
| 1,000 tables in the first warehouse | 15.4, 11.8, 11.9% | 41 MB | 114, 82, 84 |
| And 1,000 empty warehouses | 13.0, 10.6, 10.7% | 42 MB | 117, 82, 84 |
| Each with a table, committed to once and loaded at every node | 14.0, 10.6, 10.4% | 74 MB | 119, 89, 90 |
| A minute later | 14.6, 11.7, 11.0% | 74 MB | 120, 86, 88 |

So an idle warehouse with its table costs 33 KB, and its sweeps are lost in the noise. We had planned to close idle catalogs and to sweep them less often, and built neither. Creating one took 30 ms.
Two things would have grown with their number: the S3 client's timer for each pool, and a provider of the node's own credentials for each client. Both were found by reading, and changed before this run.

## A bucket that hangs

One warehouse's store was frozen under 3,000 waiting appends on 300 tables, which were resent under their keys. Six writers each went on in another warehouse and in the first. The machine had a load of 130 to 290 from other work. Times are in ms.

| | Another warehouse: median, p99 | The first |
| --- | --- | --- |
| Run 1, healthy | 27, 56 | 27, 55 |
| Run 1, frozen, twice 20 s | 23, 51 and 22, 52 | 22, 51 and 22, 49 |
| Run 2, healthy | 18, 41 | 22, 54 |
| Run 2, frozen | 17, 54 | 19, 44 |
| Run 2, frozen and a node killed, then thawed | 21, 343, then 30, 432 | 22, 437, then 34, 457 |

The writers chose nodes at random, and slept 100 ms after each try at the dead one. In run 1 only 8 of their commits landed in the 15 s after the thaw and the kill. Its 3,000 waiting writers were threads of the same Python process,
and the machine's load reached 740. Run 2 moved them to one event loop in another process, and did not show it. In both runs every table had exactly its acknowledged snapshots, 14,430 and 9,748 in all.

## What a warehouse's admin must not do

| It could | So |
| --- | --- |
| Point the nodes at a host, and have them sign with the cluster's identity | Endpoints, roles and KMS keys are the cluster's admins' to set. A warehouse with its own endpoint must bring keys. Its admin may only replace those |
| Set `s3.signer.uri` on a table, and wait until the cluster's admin loads it | It is unconfined in its warehouse, except in a request that names a client setting |
| Rotate the secret of a principal that has grants elsewhere | Its principals and groups are named for the warehouse, and can hold nothing outside |
| Lead a node out of a directory by a link | Such a warehouse's FileIO checks each real path. That is a check before the use, and does not stop somebody who swaps links on the shared volume at the right moment |
| On an open cluster, make any directory a warehouse, and purge the files of the node's user | A directory must be new, empty or marked |

Secrets are encrypted under a setting of their own. A key derived from the admin secret would have needed no setting, but replacing that secret would then have locked every warehouse.
Members record their keys' fingerprints, so that nothing is stored which one of them could not read.

## What we had missed

- **The clients of 0.5.0 honour `prefix` for tables, but not for keys, events or joint loads.** With `warehouse=sales` they would have been told "unseen" by the first warehouse about a key that had landed. They do send the headers that
  `/v1/config` gives them, so it now gives `Waybill-Prefix`, and a path without a prefix goes by that.
- **The shipped HAProxy** knew admin paths and commits by their text, and would have resent a warehouse's admin calls.
- **Notices of departed tables** lie under `_waybill/` too, and first made a dropped warehouse's location look like another cluster's.
- **Epochs did not cover a warehouse's location** when a backup was restored elsewhere. [That is a bug of its own](bugs/restored-copy-shares-warehouses.md).

## Do the tests bite?

We took out five guards in one build: a change's condition that its warehouse is live, a directory's fence, the check of the home, the limit on a warehouse's own principals, and the
limit on the client settings that its admin may set. Five tests failed, one for each guard. No other test of warehouses has been seen to fail without its code.

## Left open

- The nodes reach a warehouse's bucket with its keys or with their own identity, and never by assuming its role. The SDK's provider would block a request's thread, or keep one for each warehouse.
- A cursor shows how fast the whole cluster's feed grows, as it does under a narrow grant. All warehouses share a node's 1,024 followers and its room for rules.
- A commit in a later warehouse also hashes its key and copies some keys. That was not measured.
