# A request's way in and out

**Problem.** A commit of the peak's mix comes with 2.7 loads. Receiving those requests, serving the loads and sending the replies took about 30% of the nodes' CPU. The aim was to bring
that part to 40% of what it was. **That is missed.** A load takes 13 to 19% less CPU, and a commit of the mix 4 to 7% less. The cheaper audit log saves a secured node 3 to 5% more.

## The roofline

One secured node without TLS at 0.08 of the peak, profiled on a busy machine after loads had moved to the loop. Shares are of its CPU without the compilers.

| The HTTP loops | 22.4% | Could go |
| --- | --- | --- |
| Sleeping and waking | 3.1 | Only by pauses, which [a node takes when it is short of CPU](batching.md) |
| The kernel's read and write | 2.6 | No |
| Netty's and Vert.x's decoding, encoding and queues | about 3.5 | Perhaps half, with an HTTP server of our own |
| Loads in the catalog | 4.2 | About half |
| Tokens and grants | 1.8 | A part |
| Admission | 1.5 | A part |
| The audit log's share | 1.2 | Most |
| Routes, URLs, headers, metrics and the reply's copy | 2.3 | About half |
| The rest | 2.2 | |

So 9 of the 22 points are the kernel's and the libraries', and 40% would have left nothing for Waybill's own code. No method in that code had over 0.4%. The cores have 1 MB of cache each and share 32 MB,
and a request runs through some hundred methods once, so we take most of their cost for cache misses. The machine has no counters to show that.

## Loads without a thread

| Option | Verdict |
| --- | --- |
| A short path beside the general one, as in the prototype | Two sets of rules for turns, loans, windows, drills and shown properties. Not built |
| The whole load as callbacks | Commits and replays share its code, and block. Not built |
| Virtual threads carried by the loop | It needs a JDK internal, and can deadlock |
| Remember the whole reply as a `Derivation` | A window goes stale by time, and a turn is an effect. Stamps see neither |
| **Try the blocking code on the loop, and start again on a thread at the first wait** | Chosen. The rules are those of the thread, since the code is. Its price is one call before each wait or effect |

A load asks for its read index first, and keeps it if it starts again. It leaves before it reads RocksDB, waits for a future, for memory or for a loan, writes a metadata file, redeems a turn or takes over 128 KB.
`Lane.committed` no longer takes the lane's monitor to find that its version is current, since a thread may hold that while it reads a cold table. A forwarded load keeps its thread, because the loop that
receives it may carry the log.

A forgotten call would stall a loop, and no test of answers would notice. So the simulation sends four loads in five this way, makes any read leave at random, and fails if a loop's task ever waits.
With the calls for turns and loans taken out, all three of its tests failed at 15 seeds.

`Batching` took a node for busy by the threads that it started, and would have switched itself off. It now counts these loads too.

## What each change gained

One node with authentication and the audit log, without TLS, had two cores, and its compilers, the generator and the blob service had six. Four builds ran side by side on an otherwise idle 32-core machine, three times, and changed cores
each time. CPU is the node's without its compilers, over 18 to 23 s. No run was void. The machine's CPUs waited 93 and 112 s for their host in the first turns, and 3 to 57 in the others.
The script is that of [the resident record](resident-record.md#the-script-that-timed-the-nodes), for one node.

*Loads* is 4,790 stock loads and 47 commits a second on 640 tables, and counts those commits' CPU too. *The mix* is 0.08 of the peak with slow blobs.

| Build | µs for a load | KB for a load | µs for a commit of the mix | KB for it |
| --- | --- | --- | --- | --- |
| `fd99865b`, with a thread for each load | 240; 220; 213 | 33 | 3,614; 3,325; 3,266 | 501 to 520 |
| **On the loop** (`fd99865b`) | 203; 186; 180 | 30 | | |
| And fewer copies, the table of loads' times, a shorter search for claims, and replies written at once (`d342a7bc`) | 209; 190; 197 | 24 | | |
| And the finished reply, routes in a tree and a principal's own grant first | 197; 179; 186 | 20 | 3,436; 3,187; 3,026 | 433 to 437 |
| Before the audit log's change (`3e376733`) | | | 4,847; 4,405; 4,185 | 793 to 823 |
| After it, with reads logged too (`7e57afc6`) | | | 4,620; 4,283; 3,977 | 669 to 675 |

- **The loop is nearly all of the gain:** 15% of a load in each turn. The finished reply, the tree and the grants gained 6% together.
- **The third row lost 2 to 9%.** A throwaway build chose at random for each reply, so that one profile could compare the ways. Joining a reply off the heap cost the same as on it (5.6 and 5.8% of the node), and stays for its allocation.
  Writing at once took 7.7%, and writing in the loop's next task 4.5. We had expected to save a task. We infer that writes in a row wake their readers less. That part was taken back, and the builds were not timed again.
- The audit log's own threads went from 282–304 µs a commit to 178–194. At 316 commits a second few syncs are shared, so a fuller node should gain more. That was not measured.
- The last two rows are older builds, and do not compare with the others.


**A claim's note was the load's hidden read.** A claim to a turn lasts 30 s, but every load searched all seven periods of the day's notes for one. After a restart the filters know nothing of those periods, so for a day each new
pair of client and table would have read RocksDB seven times, and left its loop. It now searches one period, which the filters cover at most four hours after a start.

## The audit log

It took about 11% of that profile: 6.9 on its own threads, and the rest in rendering, timers and wake-ups. Nearly every line opened its file twice and was synced alone, and each change had three such lines.

- A file stays open, and one `stat` for each flush shows whether an operator has moved or cut it.
- Once two callers have shared a sync, syncs are 5 ms apart. A lone writer never waits, and a busy node's commit waits about 5 ms more in all. A fixed pause would have slowed a lone writer for nothing.
- The record that ends an open change goes with the next sync. Losing it only repeats a line.
- A line is rendered once into a `StringBuilder`, and two caches no longer wake the common pool at each write.

**Reads.** A line for every load would be 14 MB a second at 60,000 loads, so a reader gets one a minute for each table. The lines that were logged are remembered by a keyed hash in a fixed array, so
a collision cannot be aimed at, and one that is pushed out is only logged again.

Trino 483 sends no header with its user. With `session=USER` it makes an unsigned JWT for each query, and Iceberg 1.11 offers that to the token endpoint as the subject of an exchange, with Trino's own token as the actor.
That got 401. It now gets a token of the actor's that names the user. We did not give the user's own grants effect, since nothing but Trino's word says who it is.

Logging reads took 0.5% of three secured nodes that served 2,800 loads and 35 commits a second, and at most 1.3% of their HTTP loops.

## TLS and tokens

In that profile, which had TLS, encrypting for clients took 2.0% and decrypting 1.4. Handshakes took 0.3, tokens 2.1 and grants 0.8. So TLS was left as it is.
The threads of the log took 39%, with a directory for storage and so the shortest pause between read indexes. We take most of that for those questions, which go by time and not by loads.

## Options of the JVM

**None is shipped.** One node on two cores at a tenth of the peak, four such side by side on a 32-core machine, six times. The host took much of the machine, and the generator voided 20 of the 24 runs.
The table has the two turns in which every node kept up, in µs for a commit without the compilers. Only the first is valid.

| Options | Turn 3 | Turn 6, void |
| --- | --- | --- |
| Ours | | 4,444 |
| `TypeProfileLevel=222`, `TypeProfileWidth=4`, `TypeProfileMajorReceiverPercent=60` | 3,896 | 4,363 |
| C2's thresholds at a fifth | 3,954 | |
| `AlwaysPreTouch`, and huge pages for `malloc` | 4,069 | 4,481 |
| The parallel collector, whose pauses rule it out | 3,877 | 4,228 |

Calls through interfaces are 6% of a node, so the type profiles' 2% is plausible, and is worth a run on a quiet machine. With the JVM's own limits on inlining the compilers took 141 to 170 CPU-seconds, against 63 to 89, and the node never kept up.

**An AOT cache, a third time.** It was trained on 80 s of the mix, and took 102 MB. One node then started with and without it, in turn, and was offered 0.04 of the peak. The machine's load was 50 to 240, so these are CPU-seconds and not times.

| CPU-seconds: all else + the compilers | Without | With |
| --- | --- | --- |
| Until it was ready | 5.7 + 3.6; 5.7 + 3.6; 4.9 + 3.3 | 3.8 + 3.8; 2.3 + 2.9; 2.6 + 3.0 |
| Until the tables were created | 17.6 + 8.9; 15.8 + 8.6; 14.1 + 7.8 | 11.0 + 13.1; 9.5 + 12.4; 11.1 + 12.5 |
| After 40 s of load | 48 + 17; 72 + 32; 81 + 32 | 49 + 35; 63 + 34; 55 + 31 |

It saves about 3 CPU-seconds of loading classes, and has the compilers start sooner. They do the same work, and the sums overlap from then on. Each installation would have to train a cache for its own JDK,
so [the earlier verdict](cold-start.md) stands.

## What went wrong

- The table of loads' times first took its megabyte at once, for each warehouse. `CommitCostTest` failed on its cold tables, and the table now grows.
- We meant to let a node that is pinned to full cores count as short of CPU, since `Batching` goes by the whole machine. By [its own figures](batching.md#the-options) that would improve the pinned benchmark by about a tenth, and no node that has a machine to itself. We left it.
  It also means that a cheaper build pauses less there, which hides some of its gain.

## Next

The loops still take 125 µs for a load. An HTTP codec of our own on Netty might save 2% of a node. A marker for each table that has a claim would spare most loads their one read of the ledger.
