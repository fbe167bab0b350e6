# Where the time goes

## The question

Do three secured 8-core nodes carry the peak, and two of them once the leader is cut off, killed or frozen? Where does a commit's time go, and where does a machine's?

One 32-core machine [cannot say](half-the-cpu.md). The generator and the blob service take half of it, survivors inherit a dead node's cores, and no message crosses a network.
The smallest rig that answers has three machines for the nodes, three for the blob service and five for the load.
A run is [void by the generator's own rule](../docs/reference/workloads.md#what-voids-a-run), and void runs are reported too.

## The method

The workload is the brief's peak with slow blobs and no keys. The nodes have TLS, authentication, the audit log and an archive, and default settings.
The machines are virtual, on AMD EPYC hosts that others share, 2 ms apart. Their network runs through tunnels that take about 1.5 of each node's 8 cores.

A commit's stages are the owners' own histograms, whose buckets are coarse. A machine's time is from the kernel, each second. Shares of a node's CPU are from a sampling profiler, which ran outside the windows below.

**The limit** is storage's. A request takes 25 ms at the median and 150 at p99, log-normally. Our client's append waits for the slowest of three requests (a check and two writes), and then for the second of three marks and three round trips.
Drawing those 200,000 times gives the column below. The floor for CPU is [about 0.7 ms a commit](half-the-cpu.md).

## The first table: `d8c5cf83`

Two runs, **both void.** In the first the hosts took half of two nodes and nothing could be learned. For the second we gave the nodes the three machines that were fastest in a test of 8 s. The hosts still took 23% and 28% of two of them, and 48% of one machine of load.
It broke no promise. These are its seconds 30 to 65, before the leader was killed, at 3,966 commits and 11,000 loads a second.

| A commit's stage at its owner, ms | Typical | Slowest 1% | The limit | Waiting for |
| --- | --- | --- | --- | --- |
| Queue | 1 | 331 | 0 | A turn, or the table's lock |
| Fetch | 2 | 383 | 0 for our client | Storage |
| Decide | 1 | 5 | | |
| Upload | 111 | 611 | 47; 202 | Storage |
| Log | 84 | 225 | 31; 89 | A round, then storage |
| Reply | 1 | 305 | 0 | Storage, for a metadata file |
| **Our client's append, at the node that received it** | **225** | **917** | **85; 245** | |

| Node | Commits a second | Append: half, 90%, 99% done, ms | Cores: Waybill | Tunnels and kernel | Taken by the host | Idle | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Leader | 1,648 | 217; 445; 914 | 4.05 | 1.35 | 0.18 | 2.39 | 15% |
| Second | 1,495 | 223; 454; 896 | 3.65 | 1.15 | 0.39 | 2.78 | 15% |
| Third | 823 | 248; 472; 958 | 2.84 | 0.73 | 1.85 | 2.56 | 23% |

- **A request mostly waits,** for storage: deciding is 1 ms of 225. It took 2.6 times the limit. One blob machine had lost a third of its cores, and a small write's p99 was 512 ms in the run, so we cannot say how much of that is the nodes'.
- **The last node was last** because its machine was slower. Its weight fell, so it did half the work at nearly the others' latency.
- **The machines were computing,** at 2.66 ms a commit, which is 3.8 times the floor. Only 24% of that is inside the catalog. The HTTP loops take 29% and the storage loops 12%, mostly to move bytes, and the kernel is 30% of the whole.
- **After the kill,** commits paused for 347 ms, and then the survivors were simply too few. They had 8.4 cores for work that needs 10.6, and a commit's cost rose to 4.0 ms, through refusals, handshakes and cold tables.
  They landed 650 and 1,280 a second in the first two windows of 5 s, and about 2,400 after that. 194,344 operations gave up, most of them loads.

So each machine needs less to do: two nodes have slack only below about 2 ms a commit. And a full node must not spend its first seconds on requests that it will refuse.

## The second question: the large catalog

Do twelve 8-core nodes in three zones carry three million tables, 4,000 commits and 60,000 loads a second, through the death of the leader's zone? What does each node, and the leader, pay for being one of twelve?
One machine holds a million tables at an eighth of those rates, on three nodes that share their cores. The smallest rig that answers adds six machines for the blob service, whose disks must hold 75 GB, and thirteen for the load.

## The third question

Do three secured nodes carry the peak and its faults now, with [fewer threads awake](few-loops.md), [weights by capacity](weights-by-capacity.md) and [earlier refusals](first-seconds.md), and how does 0.5.0 do on the same machines?
The first rig's machines for blobs and load were short, so this one has four and seven.
