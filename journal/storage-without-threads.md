# Requests to storage without threads

**Problem.** A commit of the peak's mix makes 5.6 requests to storage, and they took 13% of the nodes' CPU: about 130 µs each on nodes that were not batching, where
the write, the read and the signature need about 30. Each request had a virtual thread, which signed it, parked, and was woken by storage's event loop. It also crossed to that loop three times: to be sent,
to set its hedge's timer, and to cancel that. The thread that proposed a commit was one of these, so the proposal waited for a carrier too.

## Options

| Option | Verdict |
| --- | --- |
| Fewer requests | None is needless. The guess that a version will be loaded writes a metadata file for 95% of our appends, and 69% of those versions are loaded. So even a perfect guess saves 0.2 PUTs, and each wrong one makes a load wait for storage. Not built |
| A first try on the loop, and retries on a thread as before | Not built. The rules for retries would have stood in two places |
| **The whole request on one loop (`Transfer`), and blocking callers wait for its future** | Chosen. There is one set of rules, and its timers are the loop's own |
| Make a list or a metadata file on the request's thread, and start no thread at all | Not built. That is under the table's lock, and a metadata file may have to read a long history. A thread still makes such a file, but hands it over and ends without parking |
| Judge a data file's size on the loop | Only the usual verdict, that every file is as stated. Any other asks storage again on a thread, where the one set of rules gives the reason |

Credentials can block, so the key for each second's signatures is derived on another thread. That is a platform thread, or marks would wait behind clients once a second.

## What it gained

One profile of 24 s before and one after, of three nodes at a fifth of the peak with slow blobs, on a busy machine. Samples are of 1 ms, and count storage's loops and every stack in the S3 client.

| | Samples | Of which proposing |
| --- | --- | --- |
| Before | 17,700 of 134,800 | None: it ran on the uploads' threads |
| After | 15,600 | 800 |

So storage costs about a sixth less, **which is 2% of a commit**, and less than was hoped. Other changes lay between the two profiles, and the machine's noise is as large as the gain. An append starts two threads fewer.

**Wrong guess.** We took the threads for most of the cost. Parking and waking were under 1% of the profile. A third of what is left is the kernel's: the write, which on loopback also delivers the packet, and the loop's own sleep.
The rest is Netty and the signature running with cold caches after each wake-up, which only [batching](batching.md) helps.

## What went wrong

A test gave `Warehouse` an executor that runs tasks in place. The second look at an unusual file then ran on storage's loop, and waited there for storage, for good. The client now refuses to wait on its own loop.

A proposal that runs on storage's loop was charged to the background, since it had left its request's scope. `Platform.onBehalfOfCaller` carries the account along.
