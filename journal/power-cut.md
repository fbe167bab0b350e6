# The seconds after a power cut

**Aim.** All three secured 8-core nodes lose power at the peak. Commits land 5 s after the start, and at the offered rate after 20 s, with no step by the operator.
In 0.6.0 the first landed after 13 s, and the offered rate was back after about 50.

**Both aims are missed.** One node on six cores now lands about twice as many commits in its first 20 s. In the last run at full size, the first commit landed after 7 s, and the offered rate was back after 26. The backlog of 151,000 was gone after 80 s, and 40,258 operations gave up.
In [an earlier one](the-backlog.md#every-run), which is void since a host took a third to a half of one node, those were 9 and 47 s.

## Where the time went

This is one power cut at full size before any change, from the nodes' logs.

| From the start | What happened |
| --- | --- |
| To 3.9 s, and to 6.3 s on the last node | The JVM started, the ledger opened, and the node listened |
| To 5.9 s | The nodes read their marks, compared terms and elected a leader. The election took 0.3 s once the second node could vote |
| **To 11.6 s on the leader, and to 13 and 17.5 s on the others** | They went through their logs |
| For 25 s more | 300 to 1,800 commits landed a second. The compilers had 18% of a node's CPU |

We had taken the gap before "a leader" for the election's timers, since a leader announces itself only once it has applied its log. No timer, lease, mark or epoch was worth a change, and none was changed.

The rest of this page is from one secured node with an archive and slow blobs, under the peak's mix in an open loop. A warm generator ran on, while the node was killed and started with the next build or options.
It had as many threads as a node of eight cores, on four or six cores. This profile is of 0.6.0 on four, at 700 commits a second.

| % of the node's CPU | 0 to 5 s | 5 to 10 s | 10 to 15 s | 20 to 25 s |
| --- | --- | --- | --- | --- |
| The interpreter | 11 | **34** | **21** | 6 |
| Code from C1; from C2 | 5; 3 | 9; 9 | 19; 12 | 22; 23 |
| Loading, linking and initializing classes | 22 | 5 | 0 | 0 |
| Handshakes | 7 | 4 | 2 | 2 |
| The kernel, RocksDB, zlib and the collector | 17 | 22 | 25 | 26 |
| C1; C2 | 10; 24 | **3**; 13 | **4**; 17 | 4; 18 |

**A full machine is shared out by thread, and all that a cold node waits for runs on one.** The JVM gives eight cores one thread for C1. Among some twenty busy threads it got a fifth of a core, so its 5 CPU-seconds
of work took 25 s, and meanwhile the others interpreted. The thread that applies the log fared the same: 0.5 CPU-seconds took 2.5 s, while every loop made handshakes for requests that could not be served yet.

## What changed

| Change | Why |
| --- | --- |
| **Twelve compiler threads,** four of them for C1 | The interpreter's share from 5 to 10 s fell from 34% to 7%. The JVM starts them only while it has a queue |
| **One new connection at a time, until the node first serves** | The log is applied about a second sooner, and the loops still warm up on idle cores |
| **A restart reads one in 64 of the entries that the store holds** | JRaft goes through the log from the last checkpoint, which is up to 512 MB and more while a member lags. Reading what was then dropped was 60% of that thread's work |
| **A restarted node [rehearses](rehearsal.md) 1,000 commits from its first moment** | Cores are idle while one thread opens the ledger |

The third change skips only what Raft has called committed in this run, so no rule of the disk guard is touched. We did not set JRaft's applied index from the store at the start: the store does not know its entry's term.
Damage to a skipped entry is now met when another node needs that entry, as on a node that never restarted.

These are commits in the first 20 s on six cores, at 1,300 a second on 5,000 tables. The twelve starts were in turn, on a shared machine. The first two met half the backlog of the others, or less.

| | Commits in 20 s | The log was applied after, s | 1,300 a second from, s |
| --- | --- | --- | --- |
| 0.6.0 | 14,645; 7,669; 7,484 | 4.0; 6.1; 5.7 | 17; 20; over 20 |
| The last two changes, and that day's changes to the scheduler | 13,312; 7,870; 7,034 | 4.8; 5.3; 5.9 | 17; 20; 19 |
| And twelve compiler threads | 13,008; 13,020; 11,035 | 5.8; 5.8; 5.2 | 17; 18; 16 |
| **And one connection at a time** | **16,481; 15,165; 14,839** | 4.3; 4.5; 4.9 | 15; 14; 15 |

The second row shows no gain, so a later series took each of those two changes out of the finished build. It had four cores, 600 commits a second and 2,000 tables. The backlog at the kill grew from 3,000 to 18,000 during it.

| | Commits in 18 s | The log was applied after, s |
| --- | --- | --- |
| The finished build | 5,687; 3,992; 2,089 | 5.5; 4.5; 4.9 |
| Without the rehearsal | 4,934; 3,469; 1,796 | 4.5; 4.1; 5.0 |
| Reading every entry of the log | 4,272; 5,623; 3,488 | 5.7; 5.7; 5.9 |
| With the trained cache | 7,420; 8,241; 6,788 | 4.1; 3.5; 3.8 |

The rehearsal gains about 15% in each pair, and delays the log a little. Passing over entries gains up to a second with this short log, and nothing that shows in commits.

**Small nodes gain little.** On four cores with four cores' threads, three starts each landed 6,546, 11,686 and 9,554 commits with the JVM's three compiler threads, and 6,467, 5,068 and 10,776 with twelve.
The machine's speed drifted by more than any difference. With three nodes on five cores, one pair of neighbouring starts had twelve threads behind, at 3,587 commits to 5,421, and one had them ahead, at 1,644 to 1,358.
There the compilers' work is most of the node for 15 s, however it is spread.

## What was tried and dropped

Most of these are single starts on four cores, where the same options landed 2,600 to 9,000 commits in 20 s, by the backlog and the machine. So only a large difference from a neighbouring start counts.

| Option | Verdict |
| --- | --- |
| The trained cache as the default | See below |
| A thread waits for C1 to compile its method, by a compiler directive | 7,612 commits for 9,754, and next to none in the first 10 s. Cores stood idle while threads waited for each other |
| Lower thresholds for C1; thresholds that ignore its queue | 8,724 and 9,205, between 10,662 and 10,471. With one C1 thread it is far worse, since C1 searches its whole queue for each method |
| Lower thresholds for C2 | 1,963 for 2,619, and later 7,063 for 10,224. It compiles more, and that takes the cores |
| Higher thresholds for C2; no delay before profiling; more delay; less inlining by C1; 24 threads | No gain that showed |
| Two carriers for eight | 7,719 for 9,754 |
| C1 alone | 9,968 for 2,619, and [40% dearer](cold-start.md#options-when-all-nodes-restart) for ever after |
| One connection in 20 ms until the node serves | No gain. The same handshakes then came later, in cold code, and reads waited until the tenth second |
| [That pace also afterwards](set-aside/slow-start-of-connections.patch), while work waits for a core | 12,437 commits for 11,535, and 1,561 refusals for 42,000. But next to no read was served for 15 s: the newest connection goes first, so clients that keep theirs waiting starved |
| Flushing the store more often | Not tried. It would shorten the replay, at a price in compaction that every second pays |

## Why the trained cache is not the default

We had expected most from it, again. With one C1 thread it landed 5,247 and 5,410 commits in 20 s, where no cache landed 2,619 and 5,774. It queues thousands of methods at once, and C1 then spent 46% of its time choosing the next.
From that we concluded that it gains nothing, **which was wrong for the finished build.** There it won all three times, in the table above: the node listens a second sooner and is 2 to 3 s ahead from then on.
We learnt that too late to train it with TLS, or to try it at full size. Each way of making it without the operator also has a price.

| Who would make it | Why not |
| --- | --- |
| Each build | 50 s and 250 CPU-seconds. And it fits only that build of the JDK, those times of the jars, and heaps on one side of 32 GB |
| A node, by running `train` beside itself | Three more nodes, 3 GB and their syncs, on a machine that may be at its peak or its limit of memory |
| A node, by recording itself, which JDK 25.0.3 can end without an exit | Not built. We expect writing the recording to stop the node for seconds, on all nodes at about the same time |

So `waybill train` stays as it was: an optional step, which the container's build takes. It is the next thing to try at full size.

## What stands in the way

- **The first commit.** A node takes 2.6 to 2.9 s to listen here and 3.9 s at full size, on one thread that loads classes. Its largest parts are the trial of the certificates, RocksDB and JRaft, at 0.2 to 0.4 s each.
  Then come the marks, up to 10 s of log to apply, and a commit with a cold table.
- **Work that is done once.** C2 needs over 25 CPU-seconds and C1 5. The first touch of a table reads and compresses its history, which was about a third of the carriers' work from 5 to 15 s.
  Only compiled code that outlives the process would remove the first.
- **At full size the machine is still shared out by thread.** From 13 to 28 s the carriers had 30% of a node, the loops 23% and C2 19%, with no method of ours above 2%. Over a third of the carriers' part was loads.
  From 33 to 53 s C2 was still at work, and each busy thread waited for a core two to three times as long as it ran. Fewer carriers lost on four cores, and were not tried there.
