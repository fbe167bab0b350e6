# Slack for two survivors

## The problem

Two 8-core nodes must carry the peak while the third is away. At 0.6.0 they landed 2,700 of its 4,000 commits a second. This page is about their CPU off the event loops: the catalog, the ledger and the collector of garbage.

**That part gave little: about 6% of the threads' CPU, which is 3% of a node's.** We expected cold tables to be the cost, and they are not.

| µs of the nodes' CPU for a commit, with its loads | Calm, 0.6.0 | Calm, `692e1097` | Two survivors, 0.6.0 | Two survivors, `692e1097` |
| --- | --- | --- | --- | --- |
| HTTP loops and the scheduler | 580 | 595 | 1,327 | 1,129 |
| Virtual threads | 910 | 924 | 982 | 882 |
| Storage's loops | 321 | 297 | 335 | 292 |
| The collector of garbage | 82 | 84 | 181 | 171 |
| RocksDB's compactions | 0 | 0 | 0 | 195 |
| All | 2,340 | 2,350 | 3,300 | 3,100 |

Each column is one profile of 15 s on three secured 8-core nodes, scaled to the cores that they used. What grows is the backlog's work on the loops. Cold tables add about 80 µs, and the janitor, which gives way, takes 30 less.

## What changed

| Change | Why | Count in a test |
| --- | --- | --- |
| 1. A version compresses only the entries that it adds to its lists' tails. The deflater, the search for equality deletes and `LiveOnce` also do less | Each metadata file deflated up to 16 entries of three lists again. A file is now a few bytes longer for each entry in a tail | `HistoryListTest` |
| 2. A metadata file of up to 32 KB is made on its commit's thread | Waking another cost about as much as the file. It is made under the table's lock, so tables with a window or a long history keep the thread | None |
| 3. [The cache of small manifests keeps only their records](bugs/small-manifests-kept-whole.md) | It kept whole files, which every collection copied | `RememberedManifestTest` |
| 4. A snapshot's JSON is written without a generator | Jackson made its buffers anew on each request's thread | None. `SnapshotInfoTest` compares the bytes |
| 5. A node that stands by also reads the rows that the guards will ask for | Each is sought in all of the store's files. By the profile they were 25 to 35 µs for each commit of a survivor | `CommitCostTest`: an append reads 20 rows, and 42 on a node that has not stood by |
| 6. The audit log's flushes share a timer for each tick | Each woke the timers' thread | None |

The last two were not timed. [Forks of history](bugs/forks-slow-every-commit.md) have a page of their own.

## What each gained

Four clusters of one node ran side by side on a machine with 32 AMD EPYC cores, and changed places in each turn. Each node had three cores and a heap of 5 GB, and no TLS or authentication. All were `b2ee112b`, with older classes put in front.
A run was `./waybill bench workloads/peak-steady-slow-blobs.json --nodes 1 --scale 0.2 --rehearse 20`, timed for 35 s after 35. A cell has the µs for a commit on virtual threads, and then in the collector of garbage.

| Turn | Seconds waited for the host | Before | With 1, and a tenuring threshold of 0 | And 2 and 3 | And 4 |
| --- | --- | --- | --- | --- | --- |
| 1 | 166 | 947; 106 | 904; 111 | 1,075; 244 | 935; 143 |
| 2 | 26 | 722; 33 | 695; 27 | 694; 29 | 662; 23 |
| 3 | 205 | 968; 52 | 937; 36 | 926; 37 | 912; 36 |

- Together the threads gained 1, 8 and 6%. In the first turn operations gave up in the last three columns, so it says little.
- The first change gained 3 to 5% in every turn. **The second and third show no gain in CPU,** and the fourth's is near the noise. The third took the live heap from 562 to 414 MB, in one run each.

| The same way, in three turns | Before | With all |
| --- | --- | --- |
| `wide-tables.json` | 1,966; 2,006; 2,105 | 1,827; 1,786; 1,865 |
| `unlike-commits.json --scale 3` | 4,498; 4,598; 5,979 | 4,319; 4,770; 5,887 |

Wide tables gained a tenth, and unlike commits nothing. Those spend a fifth of their threads' time in zlib and in passing over statistics. Operations gave up in two of their runs with all changes, and in at least one of those before.

Four of twelve runs of unlike commits reported a broken promise. The two that we kept were overwrites that were "refused without cause". In one, Iceberg's own library had thrown "Missing required files to delete" on its retry, for a deletion vector that the overwrite never named.
In the other, the log had no failed validation for that table. We infer that the first try dropped a dangling vector, which a rival then dropped too, and that the check does not know this cause. It is not fixed.

## What the fixes since 0.6.0 cost

One node took 1,465 µs for a commit at 0.6.0 and 1,528 at `692e1097`, in one run each, and the full-size profiles above differ by under 1%. By the profiles, an append's receipt costs 5 µs more, following turns 4, and a namespace's retention 3.
`LocationClaim`, `GcBans`, `Replicas`, `RetainedHistory` and the test for copies are each about 1 µs or less on a warm table. So no fix was touched. The changes above win back more than they cost.

## A tenuring threshold of 0 lost

Nearly all that outlives one young collection on a calm node is a table's new version, which is then copied twice. We shipped 0 for an hour, and took it back.

| The collector's cores, or µs for a commit | With 1 | With 0 |
| --- | --- | --- |
| 8-core nodes side by side, calm: two nodes and one | 0.135; 0.088, with pauses of 58 and 89 ms | 0.089, and 53 ms |
| The same in the backlog after a power cut, a void run | 0.165; 0.182 | 0.198 |
| The heap's growth there, in MB a second | 9; 11 | 20 |
| One overloaded core, with a heap of 3 GB | 97 µs | 63 µs |
| The same with 1 GB | 213 µs, and 5 cycles of marking | 239 µs, and 8 |
| A survivor in a deep backlog, behind slow storage | Not run | 0.68 cores, of which refinement 0.24 |

Each cell is one run. In other runs calm pauses were 31 to 44 ms with 0, against 53 to 76. In the deep backlog each collection promoted 200 MB of waiting requests, and the heap reached 11.2 of 12.9 GB.
A full collection there would depose a leader. So 0 gains where nothing is short, and is a risk where all is. It is [set aside](set-aside/tenuring-at-once.patch).

## Tried and dropped, or not built

| Option | Why not |
| --- | --- |
| No concurrent refinement in G1 | A survivor's pauses were 108 ms, against 84 and 107 in another run. It moves the work into the pause |
| A young generation of a fifth of the heap | Pauses of 176 ms under a backlog |
| Putting compactions off in a shortage | One takes about 5 core-seconds, and we estimate one every 80 s. Each further file on the first level makes every cold read dearer, which by arithmetic costs as much. A low priority could stall writes on a shared machine. Not built |
| One cache for lanes and their parents' lists | The lists' share holds about 12,000 tables at this heap, so we estimate that a survivor loses 0.6%. Long lists could then push out lanes. Not built |
| Hashes beside the trees of `SparseRows` | 0.3% by the profile, and it nearly halves the keys that fit |
| Remembering which census covers a head | 0.5% by the profile, and the file guard's safety would rest on it |
| Fewer metadata files for our appends | Three in four are loaded before the next commit, by arithmetic |

## What stands in the way

The threads' profile is flat. Its largest items are RocksDB's reads at 3% of a calm node, and then the SHA-256 of uploads, zlib and the request's JSON at about 1% each.
On the virtual machines of these runs, up to two thirds of a collection's pause was kernel time. We infer first touches of the heap, which would end once the old generation has been used.
