# Fewer, fuller rounds

Raft's threads took 17% of a node's CPU at the peak, and a load waited 11 ms. We suspected the disk, or a heartbeat stuck
behind a sync. It was neither. On idle cores a read took 0.8 ms, but the three ledgers alone took six cores, and their
threads slept and woke 122,000 times a second. The 11 ms was most likely a dozen such wake-ups, each waiting for a core.

Batching had been left to happen by itself: two parcels in flight a node, one question at a time. With a sync of 0.3 ms
it hardly did. Nearly every command made its own log entry, and by our reading of the code an entry wakes 27 threads in
the cluster, 14 of them in a row.

## What we changed

All runs are `LogBenchmark` at 5,800 commands and 11,600 reads a second, on 12 quiet cores, once each. Cores and
wake-ups are of all three nodes, from `/proc`, without the compiler and the benchmark's own thread.

| Version | Cores | Wake-ups/s | Writes (syscalls)/s | Follower's command p50 / p99, ms | Read p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 6.1 | 122,000 | 93,000 | 2.0 / 37 | 0.8 / 2.8 |
| Paced at 2 ms, a thread for each lane (chosen) | 2.1 | 22,000 | 12,000 | 4.9 / 14 | 1.3 / 2.6 |
| The same on one network thread | 1.9 | 17,000 | 11,000 | 5.0 / 13 | 1.4 / 3.1 |
| One thread, paced at 1 ms | 2.3 | 24,000 | | 3.6 / 13 | 1.0 / 2.2 |
| One thread, 2 ms, log files not reused | 1.8 | 17,000 | 11,000 | 5.0 / 30 | 1.4 / 3.1 |

- **`Pacer`** sends at once when idle, and otherwise 2 ms after the last time. A fixed wait before each send would have
  slowed a lone writer too. The timer runs on the thread that owns the connection, so under load callers wake nobody.
- **One entry for all nodes' parcels**, so the rounds do not grow with the cluster.
- **A read asks for itself.** It was a question to the leader, which then sent heartbeats: four hops, and two queues. The
  proof needs only that a majority had not passed the leader's term after the read began, so the asker gathers those
  answers and counts its own. A follower among three voters needs the leader alone. The leader's answer names the voters,
  because the asker's list may be old. This also removed a special case for a leader that is removing itself.
- **Appends' answers are handled on the network thread**, and JRaft's timers no longer tick.

One network thread was a little cheaper, but a 128 MB command would then hold up heartbeats. A follower's p50 depends on
how its timer falls against the leader's: we saw 2.5 to 5.0 ms, and 3.9 ms in all the later runs.

## A log store of our own: not built

We expected to replace RocksDB under the log with plain files. A test of the disk gave 330 µs for a sync that grows a
file, and 140 µs for one that overwrites. RocksDB can reuse its files with one option. That saved no CPU that we could
measure, but the p99 fell from 30 to 13 ms. After pacing, appending and flushing the log take about a tenth of a core a
node, so the rest did not seem worth owning a format that must survive power loss.

Now the store is over half of the cost: see [applying-commands.md](../applying-commands.md).
[cheap-rounds.md](cheap-rounds.md) has the next step for both.
