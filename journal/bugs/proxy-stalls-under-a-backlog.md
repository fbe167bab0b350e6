# Behind HAProxy, a backlog stopped all work

- **Found by** a developer, a model, who put the shipped HAProxy between the load generator and a full node. Earlier overload runs had only played the proxy.
- **Showed:** with TLS to the node, a burst took commits to nothing, and they stayed there after it. HAProxy's core was full, and the node was mostly idle. Without TLS the same happened to clients that time out in 500 ms.
- **Causes:**
  1. Each further request under way began a handshake, which takes HAProxy 2.6 about 2 ms. Thousands shared the core, so none ended within `timeout connect`, and all began again.
     The checks' handshakes waited among them. So every node looked silent, lost its requests, and got them again on new connections.
  2. HAProxy stops reusing connections once a fifth of its open files are in use. A request takes four, so from 1,000 to 1,650 clients on each request had a handshake.
  3. It kept a request open after its client had gone. The node served work that nobody waited for, and never learnt that client's timeout.
- **Fix:** with TLS, 400 connections to each node, a queue behind them, 5 s to connect, and three missed checks in place of two. Connections are reused up to 85% of the files. `option abortonclose` passes a hang-up on.
- **Tests:** `HaProxyBacklogTest` and `HaProxyHangUpTest`. They failed without the bound, the reuse, the order of the queue and the hang-ups.
- **Cost, with TLS:** a proxy that needs over 400 requests at a node must be told so. A frozen node is left a second later, within the 4 s that the manual states, and a request on a new connection waits for that too, where it moved on after 1 s.
  The queue knows nothing of operations, so a commit can wait behind loads there. It orders requests by how many their token has under way, or a flood would hold up everyone.

## What was tried

HAProxy had one core, which is what the chart asks for. Three stub nodes served 1,200 requests a second together, and refused what had waited for 2 s. Then 2,400 clients began within 2 s, each in a closed loop.
The figures are the least and the last requests a second, of five windows of 3 s. Each cell is one run, with four at a time on eight quiet cores.

| File | TLS, timeouts of 5 s | Plain, 500 ms | TLS, 500 ms |
| --- | --- | --- | --- |
| 0.6.0's | 0; 0 | 0; 0 | 0; 0 |
| With hang-ups | 0; 0 | 294; 793 | |
| Those, `http-reuse always` and 10 s to connect | 0; 0 | | |
| The same, slower checks, and 100; 300 connections | 241; 342 and 312; 378, with 470 handshakes a second. That showed the second cause | | 11; 12 and 0; 0 |
| Hang-ups and reuse up to 85% | 0; 760 | 561; 1,284 | |
| The same, `http-reuse always`, 10 s to connect and slower checks | 0; 0 | | |
| That with 100 connections | 1,198; 1,198 | | 0; 0 |
| **With 300** | 1,200; 1,200 | | 0; 0, also without hang-ups |
| With 1,000 | 1,187; 1,200, and 2,000 timeouts | | |
| With 300, but 1 s to connect and the old checks | 167; 175 | | |

**The cure has a margin, and no more.** On a machine that left HAProxy 0.6 of its core, 500 connections stalled in two runs of four, and 250 in neither of two. With timeouts of 60 s both recovered within 9 s, after 650 to 1,100 failed requests, where 0.6.0's file never did.
We chose 400 because one proxy needs about 300 for the peak on two nodes, by arithmetic from that run's rates and times. `http-reuse always` made no difference once the second cause was gone, and was left out.

The file as shipped, in the same trial, side by side with 0.6.0's:

| Clients | As shipped | 0.6.0's |
| --- | --- | --- |
| TLS, timeouts of 60 s | 1,200; 1,200 | 0; 0 |
| TLS, 5 s | 65; 1,209, and 728; 1,146, and 749; 926. In each run the checks still failed once, at the start | 0; 0 |
| Plain, 500 ms | 114; 114, and 190; 503, and 909; 996. HAProxy's core was full | 0; 0 twice |
| TLS, 500 ms | 6; 7 | Not run again |

**With a real node** of one core, the generator offered stock clients' commits at 420 a second for 20 s, and then 100. These are commits a second in the burst, and in the 8 to 10 s after it.

| Clients | With a bound | 0.6.0's file |
| --- | --- | --- |
| TLS, 5 s, on a busy machine. The bound was 500 in three runs and 400 in the last | 175; 395, and 192; 353, and 73; 270, and 184; 593 | 4; 5, and 18; 1. In two earlier runs 18; 0 and 47; 0 |
| Plain, 500 ms, three runs each in turn. The node could just carry this, so they show little | 438, 421 and 450, and no backlog | 429 and 420, and once 15; 0 |
| The same with the generator's cores full | 19; 43. With only the hang-ups, 155; 0 | 53; 41, and 36; 0 |

So impatient clients are helped, and not cured.

**Left open: TLS with clients that time out in 500 ms.** HTTP/1.1 can withdraw a request only by closing its connection, so each timeout costs a handshake. Without hang-ups the connections stay, but the queue then serves only requests whose clients have gone.
A short `timeout queue` would empty it, but would give patient clients a 503 in any burst. HTTP/2 to the nodes would mend it, and was not built.

**Wrong guess.** We first blamed only `timeout connect`. Ten seconds changed nothing, since the clients' own timeouts and the checks ended the handshakes instead.

## The bound held up other callers

No release had this.

- **Found by** the tester `t-speed`, a model.
- **Showed:** 1,200 idle followers of events delayed another principal's appends by 15 s at the median, on an idle cluster. A warehouse whose storage hung delayed a healthy one's by 2.5 s.
- **Cause:** the bound counts requests that only wait. Going first in the queue is no use while none of them ends.
- **Fix:** followers have a backend without a bound. While 400 requests are under way, a token with under 100 in a warehouse may use 100 spare connections. The tester's two scripts then gave medians of 0.09 and 0.02 s.
- **Tests:** three cases of `HaProxyBacklogTest`, which fail with the file before this fix.
- **Left:** many light callers that all hang can take the spare connections, and a second busy caller gets none. What should be bounded is handshakes under way, and HAProxy 2.6 has no such bound that we could find.
  The bound stays, because without it any large burst stops all callers, and they stay stopped.
