# Deciding that an owner is gone

**Problem.** Clients should see a pause under a second when an owner dies, freezes or is cut off. A forwarded request
may also rightly wait many seconds for its turn, so no timeout on the request can tell the two apart.

| Option | Why not |
| --- | --- |
| A short timeout on each forward | Drives again every request that waits for a turn. |
| Owners recorded in the log | Cannot change during an election, just when it is needed, and cannot see a link that is broken between two followers. |
| **Each node pings every other** | Chosen. Nodes may disagree for a moment, which costs a retry and never a wrong answer. |

Every 100 ms a node pings its peers and starts a linearizable read of its own. A refused connection counts at once,
and silence after four ticks. Requests that wait for a node that is no longer live go to the table's next owner under
the same key. These figures are chosen, not tuned.

- **"In touch" means that a read finishes.** That one test covers a lost leader, a disk that has not been vouched for,
  and a follower that has fallen behind.
- **An election moves no table.** All nodes are then out of touch. If each took every table, a hot table would have three
  owners and cold caches when the leader appeared. So being out of touch counts only while another node serves.
- **Lagging gets more patience than silence.** Both had four ticks. After all three nodes lost power at the peak, cold nodes
  fell behind in turn, tables changed owner about once a second for 20 s, and throughput halved. A node that answers pings may
  now lag for 1.5 s more. The price is that much longer a wait when a follower is cut off from the leader alone.
- **Ticks, not time.** A node that was itself paused would otherwise wake to find all its peers dead.
- **Pings avoid everything that clients can fill.** At first they were HTTP requests, answered on the event loop so that
  queued virtual threads could not delay them. But a flood fills the event loops too ([overload.md](overload.md)). They now
  use the ledger's connections. The price is that a node whose HTTP port alone is blocked stays an owner, which is
  harmless, since forwarded requests do not use that port either.

## Pauses

Three nodes on one busy machine, and `wrk` sending 1,600 to 2,900 appends a second to n1 while another node failed. Runs
were with and without TLS. No request got an error.

| Fault | Slowest request |
| --- | --- |
| The leader frozen | 685 ms |
| A follower frozen | 543, 597, 659 ms |
| A follower stopped with SIGTERM, which took 1.3 and 1.6 s | 90, 199 ms |

## What the fault tests found

- **A planned stop took 15 to 20 s under load.** Peers took back what they had forwarded, but the requests that the node
  had received itself sat waiting for turns until its patience ran out. A node now treats itself as it does a peer: when
  it stops being live, its own requests move on too.
- **A cut-off node held 44 of 59 commits for over 15 s.** The waits for a turn, a twin and the log are each bounded, but
  they add up. One deadline for every request would have failed honest waits on a healthy cluster, so the 10 s bound
  applies only once the node has had no leader for 2 s. A minority now lets go [sooner](slow-nodes.md).

Found by reading: the second owner's 429 says that nothing was changed, yet the first may have decided the request. A
request that was driven twice gets 503 instead.
