# Nodes without a ledger

## The problem

Every node stored and applied every commit. That cost each 0.07 to 0.09 ms for every commit in the cluster, which was half of all
CPU on 24 machines, and a doubling gave 1.3 to 1.6 times ([scale.md](scale.md)). An added node had to cost the others next to nothing,
while keys stayed global and a transaction one command.

## Roofline

For 40,000 commits and 40,000 loads a second on three replicas and 21 other nodes. This was arithmetic, done before building.

| A replica pays for | Each | Cores |
| --- | --- | --- |
| Applying, writing, flushing and compacting | 43 to 90 µs a commit, as measured before | 1.7 to 3.6 |
| The log and its messages | As before, by the round | 0.3 to 0.6 |
| A third of the look-ups of notes | About two a commit, 3 µs each | 0.1 |
| Summaries for its seven guests | 1 µs a commit to make, and 250 messages a second to each | 0.15 |
| Its guests' batches of commands, look-ups and read indexes | 750 messages a second from each | 0.2 |
| Loads | Nothing: a read index serves all of a node's readers, and the node knows whether a table has changed | 0 |

So it fits eight cores, if replicas own no tables. The first limit is the one thread that writes to RocksDB.

## Options

The catalog reads the ledger synchronously in about 150 places, and relies on what a replica gives for free: no read is older than the last.

| Option | Verdict |
| --- | --- |
| One `fetch(table, version, key, files)` for each commit, as an asynchronous interface | A rerun, an expiry or a cherry-pick follows rows to further rows, so every such place would need rewriting, and proving again |
| Non-voters that skip the rows of tables they do not own | Each still receives and decodes 1.4 KB for every commit, and cannot judge conditions on rows that it skipped |
| A cache whose host tracks what each node holds, and sends only those changes | The least traffic. But a host's death empties the caches of a third of the cluster, just as a new leader is elected |
| **A cache, and the same short summary of the log for everyone** | Chosen. It costs each node 16 bytes and a hash look-up for each table that any commit changes. Hosts keep nothing for a guest, so any can take over |
| Notes as conditions of the command, in place of a look-up | Saves a trip of a few milliseconds, for a new command format and a look-up on every replica's applying thread |
| A filter of each table's notes at its owner | A day is 11,000 notes for an average table at this rate, and every move of a table would scan them |

`Ledger` gained two hints (`recalls`, `expect`) and `Rows` two (`surely`, `prefetch`), all with defaults that a replica keeps. A read that
no hint foresaw is still right, and costs a trip. So the catalog's rules did not change, and work that landed the same day needed no changes for it.

## What was less obvious

- **Answers and summaries race.** An answer names the host's log position and is held back until the node has reached it. A look-up enters
  the cache before it leaves, and any change to its key removes it. So no version numbers are compared, and a hot table cannot starve a reader.
- **A transaction's part is proposed by another node.** Had the owner known its own commands only by their sender, each transaction would
  have emptied the cache of each of its tables, and the next commit would have made three trips inside the queue. So a summary carries a hash of the edits
  themselves, and a node applies whatever it has been told to expect.
- **Prefetching without a list of keys.** The guards run once on rows in which everything that is not at hand is absent. For a new commit that is the
  truth, so they ask for exactly the keys that they will read, whatever rules are added later.
- **`read` at one position.** Retrying until nothing changed would never finish a long listing, or a hot table under two owners. The first try is on the node's own rows, and the second
  on a snapshot that the host keeps.
- **At most once.** The node runs the same `Proposer` as a replica, with verdicts and terms taken from the summaries. Sending a command to another host as a
  plain call could have landed a second copy after the first was reported stale.
- **A fresh key is not looked up.** The log judges it anyway, and a replay that is not recognised only does its work twice.
- **Members are soft state.** Entries in the log would have needed commands to add and remove them, and would have outlived machines that an autoscaler discards.

## Found by the simulation

Half its seeds run the real cache over a host that is any distance ahead. Their first run showed that a new table's definition reads rows inside
`Refusal.ifInvalid`, so an unreachable host would have become a recorded 400, on which clients delete their files. It also showed that a table's queue and its history were read under monitors.

## Transactions

One node coordinated them all, at an estimated 0.5 ms of 3, which would have held the doubling from 6 to 12 nodes to 1.3 times. A change of coordinator costs a table one wait
for a verdict, so only busy tables need to share one. The node that receives a transaction counts its tables in leaky buckets, and takes itself to see one part in N.
Asking the owners would be exact, but their answer arrives at the coordinator, after the choice.

## On machines

The figures are in [docs/scale.md](../../docs/scale.md), from c3bda00's change. Each is one run. Four things held them down, and each was found only on machines.

| Seen | Cause | Change | Effect |
| --- | --- | --- | --- |
| Replicas were the busiest of 6 nodes | Applying a commit costs about a sixth of owning it, not a ninth | A replica gives up 2/9 of each diskless node's weight | Not isolated |
| 6 nodes made 10,573 a second, and about 14,000 in other runs | One starved VM had its full share, and a closed loop queues at the slowest | `Headroom` | About 14,500, but heaps were pre-touched from the same run on |
| 3 nodes fell from 11,000 a second to 800 | Each event loop's S3 pool opened and closed connections as load moved, until ports ran out | Idle connections move between loops. Closing them sooner did not help | No fall |
| Every diskless node stopped at 3.0 cores | Virtual threads queued on the cache's monitor, and the thread that applies summaries waited behind them for 74% of its time | `BargingLock` | 12 nodes went from 23,401 to 29,982 |

Two guesses were wrong: that the generator or the tunnel was the limit, and that `Proposer` needed the new lock too.

The roofline was too low. On 24 machines a replica used 3.5 to 4.3 cores at 34,000 a second, or 0.10 to 0.12 ms a commit. That fits eight cores
on paper, yet the guests of one host queued and shed tables to the floor of 40. The busiest replica had its writer at 0.68 cores, its applier at 0.55 and
0.74 in the common pool. What ran in that pool, and which thread made guests wait, was not established.

## The collapse at ten times the peak

The roofline counted no cold tables. With 300,000 of them and a rate that rose by 4,000 every 10 s, each replica used 4.5 to 5 cores and sent about
100 MB a second. That cold pages and sweeps were most of it is a guess. Then a rule that is right for one slow node did the damage: a node that lags
loses its tables. All 21 lagged, the owners went from 24 to 3, and a replica's sockets from 2,000 to 20,000. `Liveness` now excuses
them when most lag. That has a unit test, and no run on machines.

## Next

1. Repeat that run, with the replicas out of the clients' list, and with its kills. Nothing has shown a failover of under a second at this size.
2. Bound what a host spends on cold pages and scans, so that summaries and look-ups go first.
3. Let each node's sweep read only its own tables' marks. Scans took 0.3 cores on two replicas with 30,000 tables, and grow with nodes times tables.
4. Profile transactions on 12 nodes. Their doubling is 1.3 to 1.4, and the cause is not known.

## Left alone

- **Pings between all nodes.** Each node sends and answers ten a second for each other node: 460 messages at 24 nodes, beside some 10,000 for its requests. They would matter from about a hundred nodes.
- **Forwarding.** A stock client's request goes through one more node in 23 cases of 24, against two of three. That is at most half as much again, and it stops growing.
