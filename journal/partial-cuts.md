# Cuts that let heartbeats through

## The problem

Heartbeats are small, and use only the leader's connections. Proposals and entries are large, and half of them use the followers' connections.
So a firewall or a wrong MTU could stop every commit while the leader kept its place ([BR47](bugs/BR47-half-cut-leader.md)).
Any cure must leave the leader alone under overload and slow storage, where an election only adds work.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| A leader resigns when its log stands still, or a follower gives up when its proposals stay undecided | Slow storage, slow disks and a full leader look the same. An idle cluster shows nothing. And the old leader has the longest log, so it wins again, unless it is banned for a time, after which the outage recurs |
| Send proposals back over the leader's connection | Mends the firewall alone |
| Pad the heartbeats | Mends one direction of the MTU, and costs 22 large messages a second for each follower |
| Probe on the log's connection | The probe waits behind megabytes of entries, so a slow link looks cut |
| Probe on the heartbeats' connection | A lost probe stops the heartbeats behind it, even where that leader is the only one to be had |
| **Large echoes on a connection of their own** | Chosen. They test what a decision needs of the network, in both directions and from both ends, and nothing else. They also show when the fault ends |

## Why a majority that can talk then serves

Take a majority with no cut among its members. Each has a majority without any peer that is cut from it or from a majority, and so refuses such a peer's heartbeats and ballots.
A leader needs the answers of one of them. So a leader that stays is not cut from a majority, and can commit.

## Wrong guesses

- I first shunned only peers that were cut from the node itself. Among five voters, a leader then stayed on through one sound follower and one that had nobody else and got no entries.
  The answer to an echo now says whether its sender is cut from a majority. `aSoundFollowerLeavesALeaderThatIsCutFromTheRest` failed until then.
- Shunning such a peer altogether would strand a node whose old log names only voters that have left. So it is only kept from leading.

## A leader that reaches too few voters with storage

The proof above dates from when a majority of disks could commit. A commit now needs a majority of *marks*, and a voter without storage still answers heartbeats and echoes.
So [a leader could stay and commit nothing](bugs/stranded-leader-stays.md). Only the last option was built.

| Option | Verdict |
| --- | --- |
| Count only voters that can mark when deciding whom to shun | My first plan. With three voters, the middle one without storage and the other two cut apart, the only useful leader has two stranded peers, and so shuns neither. Shunning whenever some better leader exists mends that, but the better one may have the shortest log and never win. Reads would then stop too |
| Take "can mark" from the background marks, as a promotion does | A restarted node stores none until a leader has committed something, so the nodes behind the cut would count as unable for as long as the stall lasts. Hence the evidence is the lease, which needs no leader, and a mark that has failed |
| Resign when marks stall beside a cut | The same log wins again. And with one voter dead and storage down for all, leaders would go round for nothing |
| **Hand over to a voter that says it reaches a majority that can mark** | Chosen (`Stranding`). A handover brings the heir's log up to date first, needs no timeout, and does nothing where no voter is better |

Take a majority that has storage, trusted disks and no cut among its members. Any leader needs the heartbeats of one of them. If it is cut from that member, the rule above unseats it.
If not, that member is an heir. The heir need not have storage itself, since a leader's own mark is only one of the majority.
For the same reason a leader that lacks storage, and so asks to hand over as a slow one does, must not pick a follower that is cut from the other.

My first version passed its five tests and then stalled for good on real processes, with three voters. The leader without storage handed over as a slow node after 1.5 s, before the cut was noticed at 3 s.
Its heir won, but could not commit its term's first entry. So it did not count as leading, no follower was ready, and JRaft refused any transfer. Such a leader now asks the heir to stand directly, once that has its whole log.

The news rides in a third byte of the echo. Release 0.5.0 returns that byte as it came, zero, so each bit states a lack. I first passed over any heir that reported no quorum.
But every node reports that while it starts, and the news is a second old. So an ordinary handover avoids only an heir that is also cut from a voter.

## What is left

- In deciding whom to shun, a node counts any voter that returns echoes towards its majority. That can cost a poor leader where there is no better one, and no majority that could commit is lost by it.
- A leader of release 0.5.0 does not hand over when it is stranded, and a voter of that release is taken to have storage.
- A voter that is trusted but far behind counts as able to mark, so a stranded leader may wait for it to catch up.
- Loss of a share of the packets, or a narrow link, is no cut while an echo returns every 3 s.
- Echoes now [follow the traffic](bugs/echoes-fill-a-narrow-network.md), so an idle link is fully tested only every 30 s.
- A limit of over 10 kB on packets is noticed only once a message that large has been sent between the two nodes.
