# A benchmark that cannot be fooled

The generator passed a catalog that held one table for 15 s, one whose loads named missing files, and one that refused 92% of its
commits. `BenchTest` now plants a bug of each kind in a proxy, and two more: a rebase of strict commits, and a hidden history that
makes validations fail.

## Choices

- **CPU and bytes come from the kernel.** Metrics in the node would be exact, but 0.1.0 lacks them, and a node would report on itself.
  We feared that sampling `ss` would miss short connections. In the first five runs below, the sockets' sum was within 3% of the
  network interfaces'. It will miss more in a storm of new connections, and the report has both figures.
- **A strict commit is held by sequence number,** since its parent has often expired by the end. For a stock client, any version that
  it loaded counts as asserted, which spares us a look inside the library's transactions.
- **A refusal's cause.** An expiry overlaps every compaction of a hot table, so that alone would excuse them all. It counts only if the
  snapshot after the plan was old enough to expire. On the machines below, the check found a cause for every refusal of 0.1.0. Between a quarter and
  a half of the refused compactions are put down to an expiry.
- **Retries.** Tables used to carry a million retries with no wait, so that the workload could do the waiting. That also replaced the budget
  of Waybill's client. Tables now have Iceberg's defaults, and only the stock clients are shown the other values.
- **Iceberg 1.10 is played by 1.12.** Their HTTP retry strategies differ only in what a key allows, so we take the key away. Loading the
  real jars would need a class loader of their own, with the generator's changes compiled against both.
- **A gateway, not forwarding between blob services.** The nodes' S3 client lists every shard, so shards that merged their listings
  would show each file three times.
- **A void run is never a pass,** and a flooded link or a generator at its bound voids nothing: the catalog can cause those.

## Release 0.1.0 on fourteen machines

[docs/reference/workloads.md](../../docs/reference/workloads.md) has the method. The rule that voids a run was committed before the first.
These are all the runs, in order. After the first, we replaced the machine that voided it.

| Run | Append p99, ms: ours; stock | CPU, ms | KB | Most taken from a node's machine | Other limits |
| --- | --- | --- | --- | --- | --- |
| A tenth: **void** | 93; 226 | 12.2 | 176 | 18% | |
| The peak | 2,437; 4,082 | 2.95 | 158 | 4% | One node sent 251 MB/s and dropped 3,216 packets |
| The peak, slow blobs | 706; 1,446 | 2.87 | 158 | 3% | The host took 53% of a machine of load, and 24% of a blob service's |
| A tenth | 85; 271 | 10.5 | 157 | 9.6% | The host took 27% of a machine of load |
| A tenth, slow blobs | 429; 742 | 9.6 | 160 | 9% | |
| `peak.json` at a tenth, with its kill: **void** | | 10.4 | 176 | 26% | |

The last only tried the operator's part: the kill was seen at 180.0 s, with one election, and nobody gave up.

- We expected 115 KB a commit, from earlier runs that were read before the 45th second, and found 158. We did not look for the cause.
- We expected slow blobs to collapse the peak. It was carried, with a lower p99 than the run without them, whose backlog came in its last
  20 s. One run each cannot rank them. Those who gave up were row deltas and two overwrites, 22 of the 28 with Waybill's client.
- Five stock row deltas in that run failed in Iceberg with "is not an ancestor". They count as given up. `BaseRowDelta.validate` throws
  that `IllegalArgumentException` when its starting snapshot is no longer in the head's chain, and the workload's own `expire` takes
  snapshots over 10 s old. We did not trace those five, but [other runs](../large-requests.md) had the error only with `expire`.
