# Forwarding to the owner

**Problem.** A stock client knows one address, so on three nodes two thirds of its requests arrive at a node that does
not own the table. At 20,000 loads and 4,000 commits a second that is 16,000 forwards a second. A redirect would cost
the node less, but HTTP libraries drop `Authorization` across hosts, and a client that is sent to a dying node sees an
error, on which some delete their files.

**Method.** Two JVMs on loopback with two event loops each, a stand-in catalog that returns 2 KB, and `wrk` for 4 s
after a warm-up. CPU is both processes' time per request. Single runs on a 32-core machine with a load average near 12
from other work, so the figures are rough.

| | 4 connections | 64 connections | 1,000 connections | Beside two 10 MB loads: p50, p99 |
| --- | --- | --- | --- | --- |
| Not forwarded | | 45 to 54 µs | | |
| Blocking on a virtual thread, HTTP/1.1 | 379 µs | 161 µs | 231 µs | 4.2 ms, 35 ms |
| Blocking on a virtual thread, HTTP/2 | 406 µs | 185 µs | 167 µs | 2.6 ms, 32 ms |
| **On the event loop, HTTP/1.1** | 219 µs | 121 µs | 145 µs | 0.7 ms, 21 ms |
| On the event loop, HTTP/2 | 248 µs | 122 µs | 119 µs | 1.4 ms, 15 ms |

**A wrong guess.** The first version ran everything on a virtual thread, expecting a hand-off to cost a few
microseconds. A forwarded request changed threads six times, and at low load each change wakes a sleeping thread. Now
the receiving node forwards on the event loop that read the request, over a pool that belongs to that loop, and only the
owner uses a virtual thread. Messages over 64 KB still move to a virtual thread to be parsed or copied.

**Large replies.** A connection for each request did not keep a large reply from delaying small ones, as we had
assumed: the delay was 10 MB copies on the event loop. The last two rows also write replies in 256 KB slices. The
remaining p99 was not traced.

**HTTP/1.1 or 2.** They cost the same at the concurrency we expect. HTTP/2 wins at 1,000 requests in flight (p99 46 ms
against 175), and would need fewer TLS handshakes in a failover. We kept HTTP/1.1 because the port is shared with
clients, and there a connection carries one request: the limit on connections bounds the work in flight, and a
connection can stand for a writer. A separate peer port with HTTP/2 is the next thing to try.

**A reply travels inside a 200.** Were the owner's status passed through as it is, a peer's own 401 or 404 (a changed
secret, an unknown format version) would reach the client as its commit's outcome, and it would delete its files.

**A bug that the benchmark found.** Vert.x refuses to deploy one object twice, so a node with more than one event loop
did not start. The tests used one; now they use two.
