# What TLS costs

We expected the cost to be encryption and a token check on each request. Tokens were already verified once and cached, and
take 0.3% of a node's CPU. The danger was handshakes. The current figures are in [docs/operating/security.md](figures-from-the-operating-pages.md#security).

The first secured run, at 0.15 of the peak on a crowded machine, held 600 commits a second for 40 s. Then it stalled, fell
below 100 and did not recover. A slow call made the client probe its node on a second connection. The probe was cancelled
after 300 ms, which closed that connection, and the call moved to another node on a third. Each new connection cost a
handshake on the node's event loops, which made more calls slow.

| Same load, one run each | Handshakes, of the nodes' CPU | Commits/s in the timed part, of 600 |
| --- | --- | --- |
| The JDK's TLS | 24-28% | 148 |
| BoringSSL | 2-3% | 567 |

The machine was overloaded in both runs, by different amounts, so only the shares mean much. Nodes now use BoringSSL, at the
price of one more native library. We did not compare the two on a steady load. The load generator's stand-in for stock
clients uses it too, since a few event loops carry hundreds of workers. Waybill's Java client keeps the JDK's.

Two runs are left out of the figures. In the first at the full peak, two worker machines were too few: they were 94% busy
and started operations 33 s late, so the later runs had five. One open run on a single machine overlapped other work.

The audit log takes 3%, nearly as much as encryption. It hands each line to another thread, which writes it by itself.
Writing lines in groups is the obvious next step, and has not been tried.
