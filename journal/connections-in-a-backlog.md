# Connections in a backlog

**Problem.** After a kill at the peak, two survivors spent 5 to 7% of their CPU on opening and closing connections, and each reached its limit of 10,000. Our client's probes were a further share: their handler alone took 0.8%.
A new TLS connection costs a node about 0.7 ms, which is five loads.

**Now.** A node closes only as many idle connections as it must, our client probes a slow node less than half as often, and the generator no longer opens connections that real clients would not.
On the rig, survivors accepted 21 and 25 connections a second, where they had accepted 450 and 520. **That run also had the day's other changes, and no backlog,** so it shows no gain of these by themselves.

## What changed

1. **Idle connections** (`ConnectionLimiter`). Above half of its limit a node closed all that had idled for 5 s. A refused client is sent away for up to 24 s, so it came back with a handshake. A node now keeps a quarter free, and closes the longest idle first.
   The rig allows 20,000 open files. Under the shipped service's limit a node has room for 50,000 connections, and met this later.
2. **Probes** (`Pulse`). A call that had waited for 300 ms probed its node every 200 ms, on a second connection, and only a success counted as a sign of life. Now any answer under 500 does, and silence counts only once it has lasted as long as that node's answers lately take.
   The price is that a node which was slow, and then freezes, is left up to 0.8 s later. A prompt one is left as soon as before.
3. **The generator's stand-ins** went to each table's owner, as HAProxy does, but each kept a whole pool for each node. A real stock client has one pool, and HAProxy shares its own among all clients: in a trial, 100 clients in turn took three connections.
   So the stand-ins of a process now share theirs. **This makes the benchmark easier, and is no gain of the nodes.** With a single address each still has its own.

## Counts

Three secured nodes of one core were offered 620 commits a second of the peak's mix with slow blobs, and the leader was dead for 30 s. The counts are for each second from the 5th to the 40th after the kill.
The builds ran in turn, three times, on a 32-core machine whose host took 3 to 18% of it. So commits varied from 75 to 714 a second on the old build and from 186 to 463 on the new, and **say nothing.**

| | Before | With all three changes |
| --- | --- | --- |
| Probes | 529; 485; 364 | 199; 164; 198 |
| New connections, with room for 10,000 | 19; 51; 25 | 14; 8; 14 |
| New connections, with room for 2,000, as on the rig at this scale | 491; 134; 178 | 59; 81; 70 |

Only the second change touches the first row. The second row has the second and third changes, and the last row all three. On the rig, a run with only the first two still had 450 to 520 new connections a second, so there the third or the lighter load did most.
What is left of the probes is mostly each client's one look a second at the nodes' weights.

## Looked at, and left

| Idea | Finding |
| --- | --- |
| Resumed sessions | The JDK's client already resumes: 1,499 times of 1,500. With a P-256 certificate that saves a node a tenth, 0.73 ms against 0.81, since the keys are still exchanged |
| Several writes for a reply | There is one. Nodes sent as many segments with data as they received, both for clients and for storage |
| BoringSSL for storage, which uses the JDK's TLS | [Set aside](set-aside/boringssl-for-storage.patch). In three alternating runs on busy cores a request on a new connection took 0.8 to 0.9 ms against 1.5 to 1.9, and half as much in a cold JVM too. On an open connection four requests took 200 to 216 µs against 218 to 228. But it cannot reach a store whose certificate has a P-521 key, which works today |
| Tokens, grants, the audit log and metrics | Together 5.5% of a node on the rig, with no method over 0.3% |
| Fewer copies of a reply | Sending replies is 5.7%, of which the kernel and the cipher have over half. By the profile, copies that could go are under 1% |
| Smaller replies for hot tables | They are [within 3% of one gzip stream](set-aside/chunks.md#the-roofline), which is all that stock clients take |
| A window in our client | Not built. It had gained no commits on small nodes, and since [an operation is refused once](refusing-once.md) a kill at the peak brings no refusal |
| The generator and the blob service | At a fifth of the peak they take 0.8 and 0.6 of a node's CPU. Both profiles are flat: the largest parts are the kernel's writes, waking threads, inflating replies (7% of the generator) and the blob service's syncs (15%) |

**Still a cliff.** At `limits.connections` each further request costs a handshake, a 429 and a close. On one core that was a fifth of the node. Our client opens a connection for each call under way, so enough waiting calls can still take a node there.
