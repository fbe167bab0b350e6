# The peak on one machine

## Where the CPU goes

A profile of three nodes at 4,000 commits and 4,000 loads a second is flat. HTTP and S3 on the event loops take about 32%,
the catalog's own code and its scheduler 39%, Raft 17% and RocksDB's writes and compactions 6%. Socket writes and thread
wake-ups are the largest leaves. The nodes use 15 cores, the generator 9 and the blob service 2, so 32 cores are nearly full
and the latency is mostly waiting for one.

## Attempts

| Attempt | Result | Kept |
| --- | --- | --- |
| Build manifest codecs once ([rows-and-rendering.md](rows-and-rendering.md)) | An append's CPU in the catalog fell from about 1,200 to 450 µs | Yes |
| Cache small rows above RocksDB, since every request and condition reads a name and a head | Gets fell from 12.9% of a node's CPU to 5.4%, and the cache takes 2.2% | Yes |
| Size each node's thread pools for 8 cores, not the machine's 32 | Append p99 101 and 194 ms (our client, stock), against 94 and 185 | No |

These are single runs, not alternated. The same load on the same kind of machine, before the row cache, carried only
2,604 commits a second; other tenants of the host may explain as much of that gap as the cache does.

## A node that comes back

We expected the leader's death to be the hard part of the peak. It cost a 646 ms gap, and two nodes then carried the load.
The return was worse: 15 s after it 13,000 operations were waiting. The likely cause, which we have not profiled, is that
the node takes back a third of the tables at once, with cold caches and uncompiled code, on a machine with no spare cores.
Handing tables back gradually is the next thing to try.

## Not tried

- A load waits 11 ms at p50, and nearly all of that should be its read index. We have not traced why.
- A stock commit to a hot table moves 440 KB in three replies, which the protocol asks for. Larger chunks would compress
  perhaps a third better.
- Two thirds of stock requests are forwarded. A node that already holds a table's current version could answer a load itself.
- Loads are never shed, and changes only beyond 4,096 in flight. Shedding by time spent waiting for a core would keep an
  overloaded node's latency down.

## Open files

At 9,000 appends a second, offered open loop to three nodes with a limit of 20,000 open files, two nodes halted because
RocksDB could not open a file: the default allowed 20,000 connections. It now allows half the limit.

That was not enough. Offered 20,000 appends a second on one machine, about twice its capacity, with 26,000 requests under
way, one node of three still halted for the same reason. No promise was broken, and the other two went on at 6,000 a
second. Probably sockets are accepted faster than the busy event loops count and close them, so the limit has to be
applied where they are accepted. That is not done.
