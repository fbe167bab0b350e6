# Slow nodes, and nodes that come back

**Problem.** At 6335daf a slow node was worse than a dead one. At 0.08 of the peak, the commit p99 was 1.1 s with a follower killed, 9 to 29 s
with one short of CPU, and 15 s with one whose storage was 2 s slower. A node owned tables for as long as it answered pings. Its weight followed
only its machine's CPU, and fell by 3 a second to no less than 5.

## The measure

The first four were rejected on paper, and have no figures.

| Option | Why not |
| --- | --- |
| The latency of real requests | A hot table's turns and a heavy table's renders make a sound owner look sick. A node without tables has no figure, so it can only try again and fail again |
| The machine's CPU, as before | It sees neither storage, disk nor links, and nodes that share a machine look alike |
| A threshold for each cause | Causes cannot be traded: a node with a somewhat slow link would stay out while the other two drown |
| A real empty commit, or a read index | Both wait for the leader, so a stuttering leader makes all nodes equally slow, and keeps its tables |
| **A dry run of the node's own waits** | Chosen: admission, a core, two round trips to the nearer half of the peers, a read of storage, the log's sync and the store. It costs ten GETs a second a node, also when idle |

A node judges itself, from the delays in its peers' pings, so there is one weight for all to agree on. One that is too sick to tick reports a weight of 0,
or misses its pings. Nodes and clients of 6335daf divide by the weight, and so already give a weight of 0 no tables. They report no delay and are left out of the comparison.

The rule for a node with no storage at all stays beside this one. It also moves the tables of a majority, and makes a node unready, which slowness must not:
a rolling restart would wait for ever for a node in a far zone. So load balancers ask `/readyz?min-weight=50`.

## The rule, in a model

`ShareTest` runs the real rule on three queues with a clock of their own. These are from 200 seeds for the first column, and 100 for the others.

| Lowest weight when **all** nodes have the trouble | Delay of the last ten runs | Of all runs under way in the last second | And a ping adds how overdue the tick is |
| --- | --- | --- | --- |
| Short of CPU; short pauses; storage 8 s slower | 0 | 100 | 100 |
| Storage with a median of 500 ms | 0, median 15 | 100 | 100 |
| Pauses of 2 s in 3 | 0 | 52 | 100 |

The first version was wrong in just the case that must move nothing. Ten runs that were started in the last second cannot have taken more than a second,
so the limit stopped at 1.1 s and every node found itself late.

With one slow node, its weight is 0 after 1.8 to 2.4 s. A link that adds 140 ms to a run is near the limit, and took 1.8 to 4.7 s. Sound nodes, one with a pause of 150 ms
every 3 s, never lost a point in 17 hours. A node that is slow only under load comes back to a weight of 6 to 8, ever more rarely, down to about once a minute.

**Busy is not sick.** After a death at the peak both survivors queue, and one more than the other. Cuts that are done in 2 s would outrun the queue's answer, put all on one
node and cost a second election. A heavy table would be passed round with the leadership behind it. So a node that waits mostly for cores, while it uses its own and about as many as its peers,
is only trimmed, to 50 at the least. Survivors of 6.2 and 8 cores with work for 13.5 went no lower than 63. The price is that a machine whose cores are
over twice as slow, but all there, keeps too much. The heavy table was tried in the model only.

## Real nodes

Three nodes with two cores each to themselves, at 0.1 of the peak with slow blobs, where each uses about half of them or more. Each row is one run, with faults of 13 to 20 s.
The figures are the append p99 in ms, by due time. Nobody who retries gave up, and no promise was broken.

| Fault | Before | First 3 s | Next 5 s | Worst later 5 s, the return included | Weight 0 after |
| --- | --- | --- | --- | --- | --- |
| A follower's storage 2 s slower, on JVMs still compiling | 888 | 2,523 | 1,377 | 973 | 2 to 3 s |
| The leader shares one core with 40 busy loops | 541 | 2,688 | 1,106 | 811 | About 3 s |
| The leader is stopped for 300 ms in 400 | 487 | 3,349 | 1,431 | 622 | About 3 s |
| The leader killed | 531 | 1,796 | 1,666 | 1,136 | |
| The leader cut off | 758 | **5,571** | 869 | 701 | |
| Killed, with the standby and the new JVM options | 472 | 579 | 522 | 531 | |
| Cut off, with those and with its callers sent off | 481 | 1,522 | 521 | 528 | |

Each fault of a leader changed the leader once. In the last row the term rose by two, with no leader in the first. The last two rows have several changes at once, so they do not say what
the standby gains alone.

- **The cut-off node held its callers.** Stock clients that reached it before their balancer noticed waited out their 5 s timeout. Holding is right in an election, but no election
  helps a minority. It now fails what it holds once, after about a second, and holds later requests as before, since their senders have found nothing better.
- **A restarted node could take a full share at once,** if it caught up before its first ping was answered. The model had not allowed that order, and a rolling upgrade showed it.
- **Nothing limits new connections.** The storm that was seen at 6335daf followed from timeouts. It was not measured again.

**A rolling upgrade from 6335daf,** at 0.05 of the peak on the same cores. The first try had a longest gap of 0.4 s, but an append p99 of up to 13 s, and 16 operations gave up. Restarted nodes took a full share,
and one then stayed at a delay of 4 s, which fits a leak that `Admission` had when waiting requests were cancelled. With both fixed, and 30 s between nodes instead of 25, the longest gap was 0.2 s and nobody gave up.
The append p99 was 679 ms before, and 826 at the worst.

**On three 8-core machines at the whole peak,** with the leader killed for 30 s, the target is **not shown**. The one run was void, since the hosts withheld 12 to 43% of the CPU. Two nodes carried the peak after one election,
and drained their backlog in 13 s. The commit p99 was 1.3 s before, 4.6 in the first 3 s, and then 3.8, 2.3 and 1.7, and 16 operations gave up in the whole run. One table waited 9.9 s, 15 over 7 s and 120 over 5 s.
No survivor lost its place as an owner, and no collection took over 115 ms. So we take those waits for the tail of the backlog, where clients time out after 5 s and queue again, but did not trace one.

**A wasted comparison.** We ran three clusters side by side on one 32-core machine, at 0.08 with only 30 s of warm-up, before the JVM's options changed. Three of six runs hit their time limit.
The old rule's clusters had a p99 of over 30 s before any fault, so they say nothing. The new rule's three had 1.2 to 1.6 s before, and 1.5 to 8.9 s while a node was frozen, starved or had a slow disk,
with one operation given up: two cold nodes could not carry the load. A follower with a slow disk could have taken some of it.
