# Explaining a slow commit afterwards

**The problem.** A commit's stages went to its own client, in `Server-Timing`, and into histograms. Stock clients drop the header, and a histogram names no table. So nobody could say next morning why one job's commit had taken eight seconds.

**The choice.** The node that received the request decides once it has the answer. If a commit took a second, it writes one line to rotating files of its own. A search asks every node. Spans are built from the same record,
with their times given afterwards, so there is one path and nothing is carried through the catalog.

| Option | Why not |
| --- | --- |
| Stages in the key's record | Every node would store them for a day, for all 350 million keys, and the log's stage is not known when the record is written |
| Stages in the audit log | An open cluster has none, and its readers are auditors |
| A ring in memory | In an overload every commit is slow. At the peak, 10,000 places on each of three nodes last 8 s, and a restart is the very event that wants explaining |
| Spans that begin with the request | Sampling would be decided before the commit is known to be slow, and each stage would need the context passed between nodes |
| A span for each stage | A stage sums all attempts of a commit, so a row of spans would show an order that never happened |

Export is off by default, since it needs a collector. None of these options was timed.

**Left out.** A stock writer's commit can be slow through several quick 409s, and then leaves no line. Neither does a request whose node died under it.
