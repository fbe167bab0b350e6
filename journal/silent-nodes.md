# Requests that wait at a silent node

**Problem.** When the leader froze at the peak, commits paused for 0.6 s, but those due in the first 3 s had a p99 of 6.5 s against a limit of 2.
The window of its return was over its limit too. A machine that loses power is just as silent.

The events of a run at a tenth of the peak showed three causes.

| Who waited | Why | Now |
| --- | --- | --- |
| Stock clients, for their timeout of 5 s | Their requests had reached the frozen node. Behind the shipped HAProxy they waited 40 s | HAProxy resends them after 4 s of silence |
| Our clients, for 2 to 11 s, **after the thaw** | For one tick the node claimed its old weight. In the next its links had closed, and it called itself the only live node. Clients believed both. By their spread the waits were `Retry-After`s, since the hang-ups that had piled up looked like a storm | The node claims no weight until it has judged the pause. A client ignores a view in which no live node has weight, and asks again after a 429 |
| Stock clients at a node that was cut off, for 1.3 s | It held them for 0.8 s after it knew, so that a balancer had turned away first | 0.4 s, with checks ten times a second |

## Taking a request from a silent node

| Option | Verdict |
| --- | --- |
| A short `timeout server`, with `retry-on response-timeout` | No. An overloaded node holds a request for up to 4 s, and each resend would go to the end of its line |
| `on-marked-down shutdown-sessions` alone | No. It closes the client's connection too, so a commit ends as unknown. It would also fire at each election and planned stop |
| A TCP relay for each node, which is shut down | No. A refused connection would look like a lost reply, which cannot be resent for a change without a key |
| HAProxy as its own client | Chosen. The inner hop is shut down and the outer resends. `error-status L7OKC` makes a 503 drain a node, so only silence cuts. What cannot be resent takes one hop and is never cut |

It costs HAProxy a second hop, which we did not measure. A node whose checks take over 2 s twice running also loses its requests, though it may only be busy. A request is resent
three times at most for that, and if all nodes are silent, any of them is used. [An outside check](outside-check-of-silent-nodes.md) found six gaps in this, which are closed.

The generator's stand-in for the balancer was changed to do the same, so its figures for a freeze hold only behind such a balancer.
Iceberg's unaided clients go through HAProxy itself, as does `HaProxySilenceTest`.

## Runs

A tenth of the peak with slow blobs on twelve quiet cores, one run of each, with the leader out for 12 s. The commits' p99 in milliseconds was about 700 before. Silence was then 0.8 s.

| | Cut off, first 3 s | Frozen, first 3 s | Worst window at the thaw | Unaided operations that failed |
| --- | --- | --- | --- | --- |
| Before | 1,725 | 5,894 | 4,407 | 2 |
| All but the client's rule | 1,369 | 1,346 | 9,970 | 0 |

**Wrong guess.** We took the stale weight for the whole cause at the thaw, and mending it alone made that window worse.

## Why four seconds

At the whole peak, overloaded nodes missed a check of 0.8 s every few seconds, and each time all their requests were sent again. Small nodes took 1.6 to 3 s over a check in a burst.
Only a node's peers can tell silent from busy, as our client has them do. So a check now has 2 s. **That gives up the freeze's target for stock clients,** who wait about 4 s.
The run with this change fell behind too, so we have no figure for the harm that it prevents. The second row above had `PATIENCE=400ms`, which suits nodes with cores to spare.

## Back to one second

With [an event loop for each core](congestion-collapse.md), we asked two nodes for `/livez` about five times a second through the faults of one run at the peak. One answer took over 0.4 s, and that took 0.5.
So a check now has 500 ms, in HAProxy and in the generator's stand-in. With TLS it keeps 2 s, since each check is a handshake. We have not run a freeze at the peak since.
