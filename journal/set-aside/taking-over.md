# Taking over at the peak

**Problem.** On the default settings, killing the leader at the peak made 33,761 operations give up. The cluster never caught up,
even after the node had returned. It is much better now, and on the reference rig it **still misses** the target of no give-ups and
the usual p99 after 3 s.

All runs are the brief's peak without its keys, with the leader killed for 30 s. Each is one run. Other work landed between them.

## The roofline

Before the kill the three nodes use 10.5 to 12 cores, or about 2.8 ms for a commit and its load. These virtual machines spend two of
their eight cores on their network, so a node gets about five. Two survivors therefore have 10 cores for 10 cores' work. They have
nothing left for a backlog, and each second lost at the takeover stays until the third node has its share again. Only a cheaper commit
or larger machines can meet the target. What follows removes the waste that came on top.

## Where the first seconds went

Shares of the survivors' CPU in the 6 to 8 s after the kill:

| | `871f661` | JVM options | And the standby (`befbc8b`) |
| --- | --- | --- | --- |
| Compiling | 32% | 12% | 10% |
| Reading tables from the ledger | 17% | 12% | 5% |
| Collecting | 9%, and 16% ten seconds later | 9% | 8% |
| Commits in the first 5 s, of 20,000 | 4,800 | 6,300 | 14,100 |
| Commits that gave up | 33,761, with loads | 3,387 | 0 |

- **Compiled code.** C2 leaves out branches that have not been taken, and a failover takes many at once. With both trap limits at 0
  it compiles them all, and only 30 methods were thrown away at the kill. The price is about 10% of the nodes' CPU
  at the steady peak, by one pair of profiles. A burst is the same case: without the options, compiling was 31% of its first seconds.
- **The young generation.** A backlog makes more survive, G1 misses its pause goal, and shrinks the young generation to 300 MB. It then
  paused for 60 to 100 ms every 0.6 s. A floor of a tenth of the heap makes that 100 ms every 2 to 4 s.
- **The heap's size.** G1 grew the heap inside its remark pause, for 150 ms and once for 578. It now starts at its full size, untouched.
  First touches are still 37% of the collector's time on these machines. With 10 GB touched at the start, young pauses were 40 to 50 ms
  where they are now 70 to 100. That would delay every restart, so it stays a choice.
- **The janitor.** Two fifths of the cold reads were no request's: the next sweep read all 10,000 new tables at full speed. `Unhurried`
  now holds such jobs to a third of a core. Its first version let jobs under 0.3 ms run free, and the p99 still rose at about the times of the sweeps.
- **The standby.** A node reads once each table in use that it would inherit, and again when it is 64 versions behind. Following every
  commit would repeat the owner's rendering on a second node. Parents' manifest lists stay cold, since they were only 1% of the CPU.

## The runs

| Build | Killed | Gave up | Longest gap | Commit p99 afterwards | What held it back |
| --- | --- | --- | --- | --- | --- |
| `befbc8b`, with options close to today's defaults | The slowest machine | 0 | 0.68 s | 8 s; usual after 17 s; then 3 to 7 s, from about when a sweep was due and through the return | Nothing reported of the generator |
| With `743340b`, on the defaults | The fastest | 3,011 | 0.68 s | 16 s, and then never | The generator's limit in flight. Two elections |
| The same with slow blobs | The fastest | 735 | 0.83 s | 15 to 30 s | The generator's limit in flight |
| `515ff31` | The fastest | 226 | 0.53 s | 8 to 26 s, and 9 s at the end, 55 s after the return | The slowest machine, whose link dropped packets |

The machines differ: with equal shares one node took 4.2 cores and another 3.0. So the first row flatters its build, and we cannot say what
`743340b` gained or lost. No run broke a promise, except that the check of `871f661` was cut short. In the last row 151 of those that gave up were stock
batch writers. Another 25 were row deltas whose base had expired meanwhile, which Iceberg reports with an exception that the generator counts as a failure.

Iceberg 1.12 on its defaults, behind `deploy/haproxy.cfg`, failed none of its commits in the first and last rows, the last with 638. It failed 2 in each of the
others, where it ran out of retries on 429s or got no answer.

## On one machine

On 32 cores the survivors inherit the dead node's, so only the takeover counts. [benchmarks.md](../../docs/reference/benchmarks.md) has the runs of `32c8c4e`,
in which nobody gave up. At `871f661`, 5,096 operations gave up with the leader killed, 586 commits with it frozen and 199 with it cut off. That build had not worked
off its warm-up when the fault came, so the comparison is of both. Other work lies between the two builds too.

In the two runs whose victim was the first node, half of the commits of Iceberg's unaided clients failed, and none in the third. That is what happens
without HAProxy, when they know only the first node. We think that this machine had none, and did not confirm it.

## Admission

| Seen | Cause | Now |
| --- | --- | --- |
| 16,030 loads failed, and their writers' commits with them | A load is admitted at two nodes, and lost its age at the first. A stock commit begins with two. Busy readers had a quarter of the commits' turns | Loads of a table keep their caller's age, and busy readers have three quarters. One load failed in the last row |
| Appends were refused as often as their loads | Each queued anew | An append after its own load finishes an operation. Refusals of appends fell from about as many as of their loads to a third |
| 400 prepared commits a second were refused | Their line could get 64% of the turns, and counted as long at 32 requests, which one collection exceeds | It gets up to 84%, and a line takes a quarter of a second's work. 90 to 200 are refused |
| In the model, loads from 200 callers raised the commits' p99 from 30 to 135 ms | Each read too seldom to count as a flood | Any reads count once they have half of the turns: about 50 ms, after the flood's first second |

Counting all reads from a third of the turns, as `743340b` did, was a mistake: the ordinary peak has that many. The model, with its one even core,
shows little of the third row. With 200 writers, one or two that have never committed still get a 429 as a flood begins, so the test has 50.

## Impatient callers

A stock commit's replay now stops searching its metadata file at the first snapshot that is still in the table. In `impatient.json` at a quarter,
the operations that gave up fell from 30,000 to 332 commits and 1,369 loads, and the usual p99 was back 30 s after the burst. That is still a **miss**. The run was at
`1b1364c`, before everything else here, and the generator was at its limit in flight. Compiling took 31% of the burst. Afterwards a fifth to a third
of the commits were replays, and the search was still 8% of the CPU, since a late replay finds half of its snapshots expired.

## Not done

- **The return.** A restarted node takes a third of the stock clients at once, and spends over five cores for 20 s, much of it compiling. Its share of the
  tables takes 40 s to grow, which is too slow for survivors with a backlog. A ramp that follows their load was not tried.
- **All nodes losing power.** Starting takes 2.3 s of CPU on one thread. The node then reads its log from the last checkpoint, up to 512 MiB, and
  applies what its store had not flushed. On a starved machine that reading and applying took 16 s of 23. Skipping what the store has means moving
  JRaft's iterator, and would give up the check of those entries, so we left it. The target of 5 s is still **missed**.
- **Not measured again on the rig:** a frozen, cut-off or wiped node, a follower's death, floods, and three times capacity.
  [one-admission-rule.md](one-admission-rule.md) has the last runs of those two.
