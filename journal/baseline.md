# The baseline

The first commit at which the demo passes is `99c1bb1`, tagged `baseline`. Later versions are measured against it.

Its cluster was started with `./waybill up`, and driven by the generator of `b95d7be` through `--uri`, in turn with that
later commit's cluster: `workloads/saturate-*.json --closed-loop 384 --rehearse 0`, on 32 vCPUs.

| | `baseline`: commits/s, p99 | `b95d7be`: first run | `b95d7be`: later two runs |
| --- | --- | --- | --- |
| Stock clients, `--strict` | 2,293, 378 ms | 2,614, 334 ms | 3,102 and 3,219, 281 and 270 ms |
| Our client | 3,879, 195 ms | 3,366, 245 ms | 5,587 and 5,792, 145 and 147 ms |

The baseline got one run of each, not the three planned, for lack of time. That matters, because
each cluster was still compiling through its first runs. The baseline's stock run was its first and its native run its
second, against the first (native) and second (stock) of the later commit. So these figures show no clear gain on many
small tables. The clear gain was on one hot table, in [hot-table-measurements.md](hot-table-measurements.md).

We later gave both a rehearsal and alternated them three times on an idle machine. By then the work in [peak.md](peak.md)
had been done, and the gain was 1.7 times with stock clients and 2.0 with ours. [docs/reference/benchmarks.md](../docs/reference/benchmarks.md)
has the runs.

A later comparison with the reference server came out lower, at 1.9 and 4.2 times, so we suspected a regression. Alternating with stock
clients on 26 cores, `a020d24` did 4,658, 3,913 and 4,126 commits a second, and `da02261` 4,006, 3,854 and 5,868. That shows none, but
could hide one of a tenth.
